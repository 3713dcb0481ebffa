#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
enum { kWords = 1 << 24 };
static unsigned words[kWords];
int main(int count, char** rounds) {
  for (unsigned at = 0; at < kWords; ++at) words[at] = (at * 1664525 + 1013904223) % kWords;
  volatile unsigned at = 0;
  const clock_t began = clock();
  for (int round = 0; round < atoi(rounds[1]); ++round, usleep(1000)) {
    for (int step = 0; step < 300000; ++step) at = words[at];
  }
  printf("%f", (double)(clock() - began) / CLOCKS_PER_SEC);
}

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double began, signalled;
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
static void note(int number) { signalled = now(); }
static void fill(char* to, long size, char byte) {
  asm volatile("rep stosb" : "+D"(to), "+c"(size) : "a"(byte) : "memory");
}
int main(void) {
  const long size = (40 << 20) + 5;
  char* memory = calloc(size + 1, 1);
  fill(memory, size, 1);
  signal(SIGALRM, note);
  ualarm(100, 0);
  began = now();
  fill(memory, size, 2);
  const double ended = now();
  printf("%f %f", signalled - began, ended - began);
  for (long at = 0; at < size; at += 4093)
    if (memory[at] != 2) return 1;
  return memory[size - 1] != 2 || memory[size] != 0;
}

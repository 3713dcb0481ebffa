#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static double now(int clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static void until(double s) {
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){100 + (int)s, (s - (int)s) * 1e9}, 0);
}
static volatile int flag;
static void* spin(void* unused) {
  while (!flag) {
  }
  return unused;
}
int main(int count, char** words) {
  pthread_t thread;
  if (count == 1) {
    pthread_create(&thread, 0, spin, 0);
    until(3);
    return printf("%f", now(CLOCK_PROCESS_CPUTIME_ID)) < 0;
  }
  char* memory = memset(mmap(0, 256 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 256 << 20);
  until(atof(words[1]));
  munmap(memory, 256 << 20);
  getppid();
  printf("%f", now(CLOCK_MONOTONIC) - 100);
}

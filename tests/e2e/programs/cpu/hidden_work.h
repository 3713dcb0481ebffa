#pragma once

#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { kSize = 128 << 20 };
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}
#define TIME(work)                 \
  ({                               \
    double began = now();          \
    work;                          \
    getppid();                     \
    printf("%f\n", now() - began); \
    fflush(stdout);                \
  })
static char* map(int flags) { return mmap(0, kSize, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0); }

#pragma once

#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double read_clock(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

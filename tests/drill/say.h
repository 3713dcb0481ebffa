// The drill's guests print each line after both of their clocks.
#pragma once

#include <stdio.h>
#include <time.h>

static inline long now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

#define SAY(format, ...) dprintf(1, "%ld %ld " format "\n", now(CLOCK_MONOTONIC), now(CLOCK_REALTIME), __VA_ARGS__)

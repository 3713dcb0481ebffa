#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#include "base/time.h"

namespace simclock {

// Good to a few milliseconds. It needs no `rdtsc`, which a worker may trap.
inline WallTime coarse_wall_time() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return WallTime{std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec}};
}

// The C library's would use `rdtsc`, which a worker may trap.
inline WallTime exact_wall_time() {
  timespec now{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return WallTime{std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec}};
}

}  // namespace simclock

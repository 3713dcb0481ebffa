#pragma once

#include <ctime>

#include "base/time.h"

namespace simclock {

// Good to a few milliseconds. It needs no `rdtsc`, which traps in a worker.
inline WallTime coarse_wall_time() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return WallTime{std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec}};
}

}  // namespace simclock

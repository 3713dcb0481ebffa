#pragma once

// Times are CPU times, and the lower quartile of several, since other work on the machine can only add to them.

#include <algorithm>
#include <array>
#include <ctime>

#include "scenario/profile.h"

namespace simclock::calibration {

using scenario::Picoseconds;
using scenario::Profile;

// Of all this process's threads.
inline Picoseconds cpu_time() {
  timespec reading{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &reading);
  return std::chrono::seconds{reading.tv_sec} + Duration{reading.tv_nsec};
}

template <class Work>
Picoseconds time_once(Work&& work) {
  const Picoseconds began = cpu_time();
  work();
  return cpu_time() - began;
}

// `trial` returns a time.
template <size_t kTrials = 9, class Trial>
Picoseconds undisturbed(Trial&& trial) {
  std::array<Picoseconds, kTrials> times{};
  std::ranges::generate(times, trial);
  std::ranges::sort(times);
  return times[kTrials / 4];
}

// For one of `count` operations in a row.
template <class Operation>
Picoseconds time_each(int count, Operation&& operation) {
  const auto batch = [&] {
    for (int done = 0; done < count; ++done) {
      operation();
    }
  };
  return undisturbed([&] { return time_once(batch); }) / count;
}

// Keeps the compiler from knowing the value, or from dropping the work that made it.
template <class Word>
void hide(Word& value) {
  asm volatile("" : "+r"(value));
}

}  // namespace simclock::calibration

#pragma once

// What a way of splitting the guests is expected to cost, in wall seconds for each simulated second.

#include <algorithm>
#include <chrono>
#include <cmath>

#include "base/time.h"

namespace simclock::engine::cost {

// Until a guest has been measured it is taken to be like one of a busy key-value service: woken 1,700 times a second.
inline constexpr double kWakeUpSeconds = 6e-6;
inline constexpr double kAssumedGuestLoad = 1700 * kWakeUpSeconds;
inline constexpr uint64_t kAssumedGuestBytes = 12'000'000;

// To hear from the other workers: when each has a core to spin on, and when they must sleep.
inline constexpr double kSpinningRoundSeconds = 1.5e-6;
inline constexpr double kSleepingRoundSeconds = 20e-6;
// What the two relays add to the network's own delay.
inline constexpr double kRelaySeconds = 20e-6;

inline double between_hosts(Duration round_trip) { return in_seconds(round_trip) / 2 + kRelaySeconds; }

// Parts that keep step every `stride` wait for whichever happened to get the most wake-ups in it. Wake-ups are taken as
// Poisson, and the largest of n such counts exceeds their mean m by about sqrt(2 m ln n).
inline double in_step(double busiest_load, size_t parts, Duration stride, double round_seconds) {
  if (parts <= 1) {
    return busiest_load;
  }
  const double stride_seconds = in_seconds(std::max(stride, 1ns));
  const double unevenness = std::sqrt(2 * std::log(parts) * busiest_load * kWakeUpSeconds / stride_seconds);
  return busiest_load + unevenness + round_seconds / stride_seconds;
}

}  // namespace simclock::engine::cost

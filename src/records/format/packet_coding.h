#pragma once

// What the packet encoder and decoder agree on.

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace simclock::records {

inline constexpr size_t kSkeletonSlotCount = 255;
// In kSkeletonSlots: a slot and its new contents follow in kNewSkeletons.
inline constexpr uint8_t kNewSkeleton = 255;

// In kOutcomes. A dropped packet has its Fate instead, which is 2 or more.
inline constexpr uint8_t kOnTime = 0;
inline constexpr uint8_t kOnTheGrid = 64;  // At the first multiple of the window from its arrival on.
inline constexpr uint8_t kOffTheGrid = 65;

inline Instant next_on_grid(Instant arrival, Duration window) {
  return window == 0ns ? arrival : Instant{(arrival.time_since_epoch() + window - 1ns) / window * window};
}

}  // namespace simclock::records

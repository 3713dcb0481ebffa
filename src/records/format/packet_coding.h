#pragma once

// What the packet encoder and decoder agree on.

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "records/format/interval.h"

namespace simclock::records {

inline constexpr size_t kLongestRun = 256;
inline constexpr size_t kSkeletonSlotCount = 255;
// In kSkeletonSlots: a slot and its new contents follow in kNewSkeletons.
inline constexpr uint8_t kNewSkeleton = 255;

// In kOutcomes. A dropped packet has its Fate instead, which is 2 or more.
inline constexpr uint8_t kOnTime = 0;
inline constexpr uint8_t kOnTheGrid = 64;
inline constexpr uint8_t kOffTheGrid = 65;
// Added to the outcome of a packet whose turn is not 0, but comes first in kMishaps.
inline constexpr uint8_t kHasTurn = 128;

// The grid has a point every window, and starts afresh in each interval.
inline Instant next_on_grid(Instant arrival, Duration window) {
  const Instant start = start_of(interval_of(arrival));
  return window == 0ns ? arrival : start + std::min((arrival - start + window - 1ns) / window * window, kInterval);
}

}  // namespace simclock::records

#pragma once

#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine {

inline constexpr uint64_t kLineBytes = 64;

enum class CacheLevel : uint8_t { kFirst, kSecond, kLast, kMemory };

// What the misses of a profile's machine cost.
struct MissPrices {
  // A prefetcher hides the time that a line takes to come, but it has only so many on their way at once.
  [[nodiscard]] Work line_streamed_from(CacheLevel source) const {
    constexpr Work kOnTheirWayFromLastCache = 16, kOnTheirWayFromMemory = 80;
    return source == CacheLevel::kFirst    ? 0
           : source == CacheLevel::kSecond ? 3 * kWorkPerCycle / 2
           : source == CacheLevel::kLast   ? last_cache / kOnTheirWayFromLastCache
                                           : memory / kOnTheirWayFromMemory;
  }

  Work branch = 0;
  Work last_cache = 0;
  Work memory = 0;
};

}  // namespace simclock::machine

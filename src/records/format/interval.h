#pragma once

#include <cstdint>

#include "base/time.h"

namespace simclock::records {

// Blocks, segments and checkpoints all begin on a multiple of this.
inline constexpr Duration kInterval = 100ms;

// Intervals are numbered from 0.
constexpr int64_t interval_of(Instant instant) { return instant.time_since_epoch() / kInterval; }
inline constexpr int64_t kNoInterval = interval_of(kNever);
constexpr Instant start_of(int64_t interval) { return interval < kNoInterval ? Instant{interval * kInterval} : kNever; }

}  // namespace simclock::records

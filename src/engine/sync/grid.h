#pragma once

#include <algorithm>

#include "engine/plan/layout.h"
#include "records/segment.h"

namespace simclock::engine {

constexpr Instant interval_start(Instant instant) {
  const Duration into = instant.time_since_epoch() % records::kInterval;
  return instant - (into < 0ns ? into + records::kInterval : into);
}

constexpr Instant interval_boundary_from(Instant instant) { return interval_start(instant - 1ns) + records::kInterval; }

// A slice ends just after a multiple of its length, so that guests have run to the next one.
constexpr Instant slice_end_after(Instant clock, Duration slice) {
  const Duration into = (clock - 1ns).time_since_epoch() % slice;
  return clock >= kNever ? kNever : clock - (into < 0ns ? into + slice : into) + slice;
}

// The instants at which packets are delivered: all of them with no window, otherwise one every window. The grid starts
// afresh in each interval, so that guests never have to stop between two of its points.
class Grid {
 public:
  explicit Grid(Duration window) : window_(window) {}

  // The first point at or after `instant`.
  [[nodiscard]] Instant point_from(Instant instant) const {
    if (window_ == 0ns || instant >= kNever) {
      return instant;
    }
    const Instant start = interval_start(instant);
    return start + std::min<Duration>((instant - start + window_ - 1ns) / window_ * window_, records::kInterval);
  }

  // A shard whose clock reads `clock` sends nothing, over hops with this lookahead, that is due before the result.
  [[nodiscard]] Instant promise(Instant clock, const Lookahead& lookahead) const {
    return std::min({point_from(clock) + lookahead.from_guests, clock + lookahead.from_shared, kNever});
  }

  // All shards run the same slices: a window if the shared ports allow it, and otherwise the least lookahead of all.
  [[nodiscard]] Duration slice(const Layout& layout) const {
    Lookahead least;
    for (ShardId from = 0; from < layout.lookahead.size(); ++from) {
      for (ShardId to = 0; to < layout.lookahead.size(); ++to) {
        if (from != to) {
          least = {std::min(least.from_guests, layout.lookahead[from][to].from_guests),
                   std::min(least.from_shared, layout.lookahead[from][to].from_shared)};
        }
      }
    }
    return window_ > 0ns && window_ <= least.from_shared ? window_ : std::min(least.least(), records::kInterval);
  }

 private:
  Duration window_;
};

}  // namespace simclock::engine

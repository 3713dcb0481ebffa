#pragma once

#include <algorithm>

#include "engine/plan/plan_layout.h"
#include "records/segment.h"

namespace simclock::engine {

constexpr Instant interval_start(Instant instant) {
  const Duration into = instant.time_since_epoch() % records::kInterval;
  return instant - (into < 0ns ? into + records::kInterval : into);
}

constexpr Instant interval_boundary_from(Instant instant) { return interval_start(instant - 1ns) + records::kInterval; }

// No worker runs further than this past the clock that another has shown, however long that one has said it will be
// idle. So a worker that falls silent stops them all.
inline constexpr Duration kLongestLead = records::kInterval;

// The instants at which packets are delivered: all of them with no window, otherwise one every window. The grid starts
// afresh in each interval, so that guests never have to stop between two of its points.
class Grid {
 public:
  explicit Grid(Duration window) : window_(window) {}

  [[nodiscard]] Duration window() const { return window_; }
  [[nodiscard]] bool has_window() const { return window_ > 0ns; }

  // The first point at or after `instant`.
  [[nodiscard]] Instant point_from(Instant instant) const {
    if (window_ == 0ns || instant >= kNever) {
      return instant;
    }
    const Instant start = interval_start(instant);
    return start + std::min<Duration>((instant - start + window_ - 1ns) / window_ * window_, records::kInterval);
  }

  // A worker whose clock reads `clock` sends nothing, over hops with this lookahead, that is due before the result.
  [[nodiscard]] Instant promise(Instant clock, const Lookahead& lookahead) const {
    return std::min({point_from(clock) + lookahead.from_guests, clock + lookahead.from_shared, kNever});
  }

 private:
  Duration window_;
};

}  // namespace simclock::engine

#pragma once

#include <algorithm>

#include "base/time.h"

namespace simclock::cluster {

// A span that doubles each time that a fault comes again, and starts afresh once the fault has long stayed away.
class Backoff {
 public:
  [[nodiscard]] Duration span(Duration first, WallTime now) const { return first * (1 << doublings(now)); }

  // Returns the span as it was. The fault is forgotten `calm` after the end of the next.
  Duration strike(Duration first, Duration calm, WallTime now) {
    const Duration before = span(first, now);
    doublings_ = std::min(doublings(now) + 1, kMostDoublings);
    forgotten_at_ = now + 2 * before + calm;
    return before;
  }

  // The fault is still there, in a lesser form.
  void remind(Duration calm, WallTime now) {
    doublings_ = doublings(now);
    forgotten_at_ = std::max(forgotten_at_, now + calm);
  }

 private:
  static constexpr int kMostDoublings = 8;

  [[nodiscard]] int doublings(WallTime now) const { return now < forgotten_at_ ? doublings_ : 0; }

  int doublings_ = 0;
  WallTime forgotten_at_;
};

}  // namespace simclock::cluster

#pragma once

#include <algorithm>

#include "base/time.h"

namespace simclock::engine {

// How much longer a worker spins once its first short spin has failed. A sleeper takes up to 150 µs to start again, and
// the late worker must wake it, so with a short lookahead every sleep stops the whole run. But spinning is waste if
// waits are long anyway, and harm if a stranger wants the core: Linux then takes it away for milliseconds at a time.
class SpinBudget {
 public:
  static constexpr Duration kUsual = 4ms;

  explicit SpinBudget(Duration full = kUsual) : full_(full) {}

  [[nodiscard]] Duration at(WallTime now) const { return now < crowded_until_ ? 0ns : longest_; }

  // The worker was spinning, and did not have its core for this long.
  void note_gap(WallTime now, Duration gap) {
    constexpr int kBackOff = 16;
    crowded_until_ = now + std::min<Duration>(kBackOff * gap, 200ms);
  }

  // Of a wait that outlasted the short spin. One stall among short waits must not send everybody to sleep.
  void note_wait(Duration lasted) {
    constexpr int kLongWaitsBorne = 3;
    long_waits_ = lasted > full_ ? std::min(long_waits_ + 1, kLongWaitsBorne) : std::max(long_waits_ - 1, 0);
    longest_ = long_waits_ == kLongWaitsBorne ? 0ns : long_waits_ == 0 ? full_ : longest_;
  }

 private:
  Duration full_;
  Duration longest_ = full_;
  int long_waits_ = 0;
  WallTime crowded_until_;
};

}  // namespace simclock::engine

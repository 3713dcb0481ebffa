#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace simclock::cluster {

// The wall time from the start of one checkpoint to that of the next. Unless the user has chosen it, it follows what
// they cost: cheap ones come often, so that a crash loses little, and dear ones seldom, so that the run gets on.
class CheckpointPace {
 public:
  // Zero if the user has not.
  explicit CheckpointPace(Duration chosen) : chosen_(chosen) {}

  // How long the last one kept the clock still.
  void note_cost(Duration cost) { cost_ = cost; }

  [[nodiscard]] Duration interval() const {
    if (chosen_ > 0s || !cost_) {
      return chosen_ > 0s ? chosen_ : kUsual;
    }
    return std::max(std::clamp(*cost_ * kCostsInACheapInterval, kShortest, kUsual), *cost_ * kCostsInAnyInterval);
  }

 private:
  // Fewer hosts repeat it more slowly, and a crash should still cost under 45 s.
  static constexpr Duration kUsual = 25s;
  // Noticing a crash takes this long anyway.
  static constexpr Duration kShortest = 5s;
  static constexpr int kCostsInACheapInterval = 35;
  static constexpr int kCostsInAnyInterval = 10;

  Duration chosen_;
  std::optional<Duration> cost_;
};

}  // namespace simclock::cluster

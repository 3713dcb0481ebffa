#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace simclock::cluster {

// The wall time from the start of one checkpoint to that of the next. Unless the user has chosen it, it follows what
// they cost: cheap ones come often, so that a crash loses little, and dear ones seldom, so that the run gets on.
class CheckpointPace {
 public:
  // Zero if the user has not.
  explicit CheckpointPace(Duration chosen) : chosen_(chosen) {}

  // How long the last one kept the clock still.
  void note_cost(Duration cost) { cost_before_ = std::exchange(cost_, cost); }

  // Until an epoch's first. After a restore it is cheap, and spares a second fault from repeating the first one's work.
  [[nodiscard]] Duration first_interval(bool restored) const {
    return restored && chosen_ == 0s ? kShortest : interval();
  }

  [[nodiscard]] Duration interval() const {
    if (chosen_ > 0s || !cost_) {
      return chosen_ > 0s ? chosen_ : kUsual;
    }
    // One that takes much, as the first does, says little about the next.
    const Duration cost = std::min(*cost_, cost_before_.value_or(*cost_ / kFirstCostsInALaterOne));
    return std::max(std::clamp(cost * kCostsInACheapInterval, kShortest, kUsual), cost * kCostsInAnyInterval);
  }

 private:
  // With the time to notice a crash and to restore, one should cost under 8 s.
  static constexpr Duration kUsual = 4s;
  // Recovering takes this long anyway.
  static constexpr Duration kShortest = 1s;
  static constexpr int kFirstCostsInALaterOne = 3;
  static constexpr int kCostsInACheapInterval = 100;
  static constexpr int kCostsInAnyInterval = 20;

  Duration chosen_;
  std::optional<Duration> cost_;
  std::optional<Duration> cost_before_;
};

}  // namespace simclock::cluster

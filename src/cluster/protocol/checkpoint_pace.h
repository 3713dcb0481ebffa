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

  struct Cost {
    Duration standstill{};  // For which it kept the clock still.
    Duration copying{};     // From then until it counted.
    uint64_t bytes = 0;     // The most that any host wrote.
    Duration queued{};      // For which workers waited for their cores meanwhile, in all.
  };

  // Workers keep in step, so while an agent takes the core of one to check, send or sync packs, all of them wait. Not
  // all of the time that copying takes is computing, but syncing before it took about as long again. On idle cores it
  // costs nothing.
  void note_cost(const Cost& cost) {
    const Duration computing = cost.bytes * kCopyingForEachByte;
    cost_before_ = std::exchange(cost_, cost.standstill + std::min({2 * cost.copying, computing, cost.queued}));
  }

  // Until an epoch's first. After a fault it comes soon, so that the next does not repeat the same work.
  [[nodiscard]] Duration first_interval(bool recovers) const {
    return recovers && chosen_ == 0s ? kShortest : interval();
  }

  [[nodiscard]] Duration interval() const {
    if (chosen_ > 0s || !cost_) {
      return chosen_ > 0s ? chosen_ : kUsual;
    }
    // A single dear one, such as the first of a large guest, says little about the next. It is paid for, up to a limit.
    const Duration usual_cost = std::min(*cost_, cost_before_.value_or(0s));
    return std::max({std::clamp(*cost_ * kCostsInACheapInterval, kShortest, kUsual), usual_cost * kCostsInAnyInterval,
                     std::min(*cost_ * kCostsInAnyInterval, kLongestAfterOneDear)});
  }

 private:
  // With the time to notice a crash and to restore, one should cost under 8 s.
  static constexpr Duration kUsual = 4s;
  // Recovering takes this long anyway.
  static constexpr Duration kShortest = 1s;
  static constexpr Duration kLongestAfterOneDear = 8s;
  // A checksum, TLS and the page cache, at both ends.
  static constexpr Duration kCopyingForEachByte = 3ns;
  static constexpr int kCostsInACheapInterval = 100;
  static constexpr int kCostsInAnyInterval = 16;

  Duration chosen_;
  std::optional<Duration> cost_;
  std::optional<Duration> cost_before_;
};

}  // namespace simclock::cluster

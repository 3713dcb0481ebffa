#pragma once

#include <algorithm>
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
    uint64_t bytes = 0;     // The most that any host wrote, for each of its workers.
  };

  // To check, send and sync packs, an agent takes its workers' cores for part of the time that copying lasts.
  void note_cost(const Cost& cost) {
    const Duration computing = cost.bytes * kCopyingForEachByte;
    const Duration total = cost.standstill + std::min(cost.copying, computing);
    const Duration usual_cost = std::min(total, std::exchange(last_cost_, total));
    credit_ = std::min(credit_ + interval_ / kCostsInAnyInterval, kMostCredit) - total;
    // A single dear one, such as the first of a large guest, says little about the next. It is paid for, up to a limit.
    credit_ = std::max(credit_, -std::max(usual_cost, kLongestAfterOneDear / kCostsInAnyInterval));
    interval_ = std::max(std::clamp(total * kCostsInACheapInterval, kShortest, kUsual), -credit_ * kCostsInAnyInterval);
  }

  // Until an epoch's first. After a restore it is cheap, and spares a second fault from repeating the first one's work.
  [[nodiscard]] Duration first_interval(bool restored) const {
    return restored && chosen_ == 0s ? kShortest : interval();
  }

  [[nodiscard]] Duration interval() const { return chosen_ > 0s ? chosen_ : interval_; }

 private:
  // With the time to notice a crash, to restore, and to copy the checkpoint that it spoils, one should cost under 8 s.
  static constexpr Duration kUsual = 3500ms;
  // Going back to time 0 restores nothing, and the first checkpoint is the dearest.
  static constexpr Duration kFirst = 4500ms;
  // Recovering takes this long anyway.
  static constexpr Duration kShortest = 1s;
  static constexpr Duration kLongestAfterOneDear = 24s;
  static constexpr Duration kMostCredit = 500ms;
  // A checksum, TLS and the page cache, at both ends.
  static constexpr Duration kCopyingForEachByte = 5ns;
  static constexpr int kCostsInACheapInterval = 100;
  static constexpr int kCostsInAnyInterval = 15;

  Duration chosen_;
  Duration interval_ = kFirst;
  Duration last_cost_{};
  Duration credit_{};  // By how much they have cost less than their share of the time so far.
};

}  // namespace simclock::cluster

#pragma once

#include <cstdint>

namespace simclock::engine {

// How long to spin before sleeping. Spinning pays only while the other side has a core too; on a crowded machine it
// takes the very time that the other side needs. So the budget shrinks with each spin that fails.
class SpinBudget {
 public:
  // The share of a full spin to try, in [0, 1].
  double next() {
    // A short budget fails even where a full one would do, so the full one is tried now and then.
    return ++waits_ % kWaitsBetweenProbes == 0 ? 1 : 1.0 / (1 << halvings_);
  }

  void record(bool succeeded) {
    if (succeeded) {
      halvings_ = waits_ % kWaitsBetweenProbes == 0 || halvings_ == 0 ? 0 : halvings_ - 1;
    } else if (halvings_ < kMostHalvings) {
      ++halvings_;
    }
  }

 private:
  static constexpr uint32_t kWaitsBetweenProbes = 64;
  static constexpr uint32_t kMostHalvings = 8;

  uint32_t waits_ = 0;
  uint32_t halvings_ = 0;
};

}  // namespace simclock::engine

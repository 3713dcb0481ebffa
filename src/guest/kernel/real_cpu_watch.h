#pragma once

#include <algorithm>

#include "base/time.h"

namespace simclock::kernel {

// With `cpu: modelled`, computing takes no virtual time. This watches samples of the real time that it takes, for the
// two cases where that misleads. The guest never sees it.
class RealCpuWatch {
 public:
  // Above what starting a JVM takes, and far above the noise of sampling.
  static constexpr Duration kToleratedBacklog = 1s;
  static constexpr Duration kLongestComputation = 60s;

  // The guest was found computing at virtual time `now`; the sample stands for `span` of real time.
  void add_sample(Instant now, Duration span) {
    would_be_free_ = std::max(would_be_free_, now) + span;
    computation_ = now == last_sample_ ? computation_ + span : span;
    last_sample_ = now;
  }

  // A real core would have fallen well behind the guest's clock by now.
  [[nodiscard]] bool overloaded() const { return would_be_free_ - last_sample_ > kToleratedBacklog; }
  // The clock has stood still for so long that the computation is probably waiting for it to move.
  [[nodiscard]] bool stuck() const { return computation_ > kLongestComputation; }

 private:
  Instant would_be_free_;
  Instant last_sample_;
  Duration computation_{};
};

}  // namespace simclock::kernel

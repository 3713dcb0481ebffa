#pragma once

#include <algorithm>

#include "base/time.h"

namespace simclock::kernel {

// With `cpu: free`, computing takes no virtual time. This watches samples of the real time that it takes, to tell
// when that misleads. The guest never sees it.
class RealCpuWatch {
 public:
  // Above what starting a JVM takes, and far above the noise of sampling.
  static constexpr Duration kToleratedBacklog = 1s;

  // The guest was found computing at virtual time `now`; the sample stands for `span` of real time.
  void add_sample(Instant now, Duration span) {
    would_be_free_ = std::max(would_be_free_, now) + span;
    last_sample_ = now;
  }

  // A real core would have fallen well behind the guest's clock by now.
  [[nodiscard]] bool overloaded() const { return would_be_free_ - last_sample_ > kToleratedBacklog; }

 private:
  Instant would_be_free_;
  Instant last_sample_;
};

}  // namespace simclock::kernel

#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace simclock::kernel {

// Linux's averages over 1, 5 and 15 minutes of the threads that run, or wait for a core or the disk. It needs no
// timer, since the samples that have fallen due are taken just before the count changes.
class LoadAverage {
 public:
  static constexpr int kFractionBits = 11;
  using Loads = std::array<uint64_t, 3>;

  // The count has been `active` since the last call.
  void pass_until(Instant now, uint32_t active) {
    if (now >= next_sample_) [[unlikely]] {
      take_samples(now, active);
    }
  }
  [[nodiscard]] const Loads& loads() const { return loads_; }

 private:
  // A tick more than five seconds, so that it does not keep step with programs' timers.
  static constexpr Duration kPeriod = 5004ms;

  void take_samples(Instant now, uint32_t active);

  Instant next_sample_ = kStart + kPeriod;
  Loads loads_{};
};

}  // namespace simclock::kernel

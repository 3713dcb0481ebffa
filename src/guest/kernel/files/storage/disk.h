#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// How long a guest's disk takes. Transfers queue for its bandwidth; flushes overlap.
class Disk {
 public:
  explicit Disk(const scenario::Disk& spec) : spec_(spec) {}

  // Each gives the instant at which it is done.
  Instant transfer(Instant now, uint64_t bytes) {
    constexpr uint64_t kStep = 1 << 30;  // Bandwidth::time_for is exact only so far.
    const Duration span =
        spec_.bandwidth.time_for(kStep) * static_cast<int64_t>(bytes / kStep) + spec_.bandwidth.time_for(bytes % kStep);
    busy_until_ = std::max(busy_until_, now) + span;
    return busy_until_;
  }
  Instant transfer_and_flush(Instant now, uint64_t bytes) { return transfer(now, bytes) + spec_.fsync; }

  void lose_power() { busy_until_ = kStart; }

 private:
  scenario::Disk spec_;
  Instant busy_until_ = kStart;
};

}  // namespace simclock::kernel

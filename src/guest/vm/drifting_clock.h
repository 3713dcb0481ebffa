#pragma once

#include "guest/guest.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// A VM's CLOCK_MONOTONIC under `clock.drift`, from boot to boot.
class DriftingClock {
 public:
  explicit DriftingClock(int64_t ppb) { change(kStart, ppb); }

  void change(Instant at, int64_t ppb) {
    if (ppb != drift_.ppb) {
      drift_ = {.since = uptime_at(at), .reading = static_cast<uint64_t>(reading_at(at).count()), .ppb = ppb};
    }
  }
  [[nodiscard]] Duration reading_at(Instant at) const {
    const __int128_t span = uptime_at(at) - drift_.since;
    return Duration(static_cast<int64_t>(drift_.reading + span + span * drift_.ppb / kBillion));
  }
  [[nodiscard]] const simclock_drift& present() const { return drift_; }
  // A kernel boots from 0 and idles up to the present. This takes its clock to the right reading, or just short of it.
  [[nodiscard]] simclock_drift for_boot_until(Instant at) const {
    return {.ppb = static_cast<int64_t>(__int128_t{reading_at(at).count()} * kBillion / uptime_at(at)) - kBillion};
  }

 private:
  static constexpr int64_t kBillion = 1'000'000'000;

  static uint64_t uptime_at(Instant at) { return to_ns(at + guest::kUptimeAtStart); }

  simclock_drift drift_{};
};

}  // namespace simclock::vm

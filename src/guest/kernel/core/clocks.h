#pragma once

#include <sys/time.h>

#include <algorithm>
#include <cstdint>
#include <ctime>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/core/timer.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {

// How a guest's clocks follow true virtual time. The vDSO does the same arithmetic.
struct Clocks {
  // The coarse clocks move only so often, as under Debian's HZ. Programs rely on two readings of one being equal.
  static constexpr Duration kTick = 4ms;

  Duration monotonic_offset{};
  Duration realtime_offset{};
  int64_t drift_ppb = 0;
  Duration gained{};  // What keeps `elapsed` from jumping when the drift changes.

  // How far the guest's clocks have moved since the start of the run.
  [[nodiscard]] Duration elapsed(Instant now) const {
    return gained + (drift_ppb == 0 ? now.time_since_epoch() : elapsed_with_drift(now));
  }
  // The first instant at which they have moved that far, or kNever.
  [[nodiscard]] Instant when_elapsed(Duration span) const {
    if (span >= kForever) {
      return kNever;
    }
    return drift_ppb == 0 ? Instant{std::min(span - gained, kForever)} : when_elapsed_with_drift(span - gained);
  }

 private:
  [[nodiscard]] Duration elapsed_with_drift(Instant now) const;
  [[nodiscard]] Instant when_elapsed_with_drift(Duration span) const;
};

// Whether the clock counts from 1970.
bool is_realtime_clock(int clock);
inline bool is_coarse_clock(int clock) { return clock == CLOCK_REALTIME_COARSE || clock == CLOCK_MONOTONIC_COARSE; }
inline TimeBase base_of(int clock) { return is_realtime_clock(clock) ? TimeBase::kRealtime : TimeBase::kMonotonic; }
// A step of CLOCK_REALTIME does not shorten a wait for a span of time.
inline int clock_to_count_on(int clock, bool absolute) {
  return !absolute && is_realtime_clock(clock) ? CLOCK_MONOTONIC : clock;
}

// Both fail with EINVAL. A value beyond any run is capped, at more than kForever past any clock's start.
Result<Duration> to_duration(const timespec& value);
Result<Duration> to_duration(const timeval& value);
// A timespec or timeval in the guest's memory.
template <class T>
Result<Duration> read_duration(machine::UserPtr<T> pointer) {
  return to_duration(TRY(pointer.read()));
}

timespec to_timespec(Duration span);
timeval to_timeval(Duration span);

}  // namespace simclock::kernel

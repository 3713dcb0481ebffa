#include "guest/kernel/core/clocks.h"

namespace simclock::kernel {
namespace {

constexpr int64_t kBillion = 1'000'000'000;
constexpr int64_t kMaxSeconds = 3 * (kForever.count() / kBillion);

}  // namespace

Duration Clocks::elapsed_with_drift(Instant now) const {
  return now.time_since_epoch() + Duration{static_cast<int64_t>(__int128_t{to_ns(now)} * drift_ppb / kBillion)};
}

Instant Clocks::when_elapsed_with_drift(Duration span) const {
  if (span >= kForever) {
    return kNever;
  }
  // Rounding leaves the estimate a nanosecond or two off.
  Instant instant = at_ns(static_cast<int64_t>(__int128_t{span.count()} * kBillion / (kBillion + drift_ppb)));
  while (elapsed_with_drift(instant) < span) {
    instant += 1ns;
  }
  while (elapsed_with_drift(instant - 1ns) >= span) {
    instant -= 1ns;
  }
  return std::min(instant, kNever);
}

bool is_realtime_clock(int clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_REALTIME_ALARM ||
         clock == CLOCK_TAI;
}

Result<Duration> to_duration(const timespec& value) {
  if (value.tv_sec < 0 || value.tv_nsec < 0 || value.tv_nsec >= kBillion) {
    return Errno{EINVAL};
  }
  return Duration{std::min(value.tv_sec, kMaxSeconds) * kBillion + value.tv_nsec};
}

Result<Duration> to_duration(const timeval& value) {
  if (value.tv_usec < 0 || value.tv_usec >= 1'000'000) {
    return Errno{EINVAL};
  }
  return to_duration(timespec{value.tv_sec, value.tv_usec * 1000});
}

timespec to_timespec(Duration span) { return {span.count() / kBillion, span.count() % kBillion}; }

timeval to_timeval(Duration span) { return {span.count() / kBillion, span.count() % kBillion / 1000}; }

}  // namespace simclock::kernel

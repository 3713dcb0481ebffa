#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "tcp/sequence.h"

namespace simclock::tcp {

inline constexpr Duration kMinTimeout = 200ms;
inline constexpr Duration kMaxTimeout = 120s;
inline constexpr Duration kInitialTimeout = 1s;

// Four bytes, which hold 71 minutes.
using Microseconds = std::chrono::duration<uint32_t, std::micro>;
constexpr Microseconds to_microseconds(Duration duration) {
  return std::chrono::duration_cast<Microseconds>(std::clamp<Duration>(duration, 1us, 5min));
}

// As on Linux. Rounding both ends, and not their difference, leaves the mean of many samples true.
constexpr Duration microseconds_between(Instant from, Instant to) {
  using std::chrono::floor, std::chrono::microseconds;
  return std::max<Duration>(floor<microseconds>(to) - floor<microseconds>(from), 1us);
}

// Rounds an instant or a duration down to what timestamps can tell.
constexpr auto to_timestamp_tick(auto time) { return std::chrono::floor<std::chrono::milliseconds>(time); }

// The round-trip estimate and retransmission timeout (RFC 6298). As on Linux, the floor of 200 ms is on the variance
// term, and that term falls only once a round trip.
class RoundTrip {
 public:
  void add_sample(Duration sample, Range outstanding);
  void add_to_minimum(Duration sample) { minimum_ = std::min(minimum_, to_microseconds(sample)); }
  void back_off() { backoff_ = std::min<uint8_t>(backoff_ + 1, kMaxBackoff); }
  void forget_backoff() { backoff_ = 0; }

  [[nodiscard]] bool is_known() const { return smoothed_x8_ != 0; }
  [[nodiscard]] Duration smoothed() const { return Duration(Microseconds(smoothed_x8_)) / 8; }
  [[nodiscard]] Duration deviation() const { return Microseconds(deviation_x4_ / 4); }
  [[nodiscard]] Duration minimum() const { return minimum_; }
  [[nodiscard]] uint8_t backoff() const { return backoff_; }
  [[nodiscard]] Duration timeout() const {
    const Duration base =
        is_known() ? std::chrono::ceil<std::chrono::milliseconds>(smoothed() + Microseconds(margin_)) : kInitialTimeout;
    return std::min(base * (int64_t{1} << backoff_), kMaxTimeout);
  }

 private:
  static constexpr uint8_t kMaxBackoff = 15;

  uint32_t smoothed_x8_ = 0;  // These four are in microseconds.
  uint32_t deviation_x4_ = 0;
  uint32_t margin_this_round_ = 0;
  uint32_t margin_ = 0;
  Sequence round_end_;
  Microseconds minimum_ = Microseconds::max();
  uint8_t backoff_ = 0;
};

}  // namespace simclock::tcp

#include "tcp/round_trip.h"

#include <cstdlib>

namespace simclock::tcp {

void RoundTrip::add_sample(Duration sample, Range outstanding) {
  constexpr uint32_t kMinMargin = to_microseconds(kMinTimeout).count();
  const int64_t measured = to_microseconds(sample).count();
  backoff_ = 0;
  if (!is_known()) {
    smoothed_x8_ = measured * 8;
    deviation_x4_ = measured * 2;
    margin_ = margin_this_round_ = std::max(deviation_x4_, kMinMargin);
    round_end_ = outstanding.end;
    return;
  }
  const int64_t error = measured - smoothed_x8_ / 8;
  smoothed_x8_ += error;
  const int64_t change = std::abs(error) - deviation_x4_ / 4;
  // A round trip that suddenly shortens is little reason to wait longer.
  deviation_x4_ += error < 0 && change > 0 ? change / 8 : change;
  margin_this_round_ = std::max(margin_this_round_, deviation_x4_);
  margin_ = std::max(margin_, margin_this_round_);
  if (outstanding.begin > round_end_) {
    margin_ -= (margin_ - margin_this_round_) / 4;
    margin_this_round_ = kMinMargin;
    round_end_ = outstanding.end;
  }
}

}  // namespace simclock::tcp

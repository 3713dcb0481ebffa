#include "cluster/coordinator/move_cost.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace simclock::cluster {
namespace {

constexpr double kGuessBetweenHosts = 3;
constexpr double kLeastSecondsToMove = 0.2;
// Guests' memory is written, copied to a second host, and read again.
constexpr double kMovedBytesPerSecond = 5e8;
constexpr double kSecondsToHalveADoubt = 60;

}  // namespace

void MoveCost::note_asked(WallTime now) {
  doubts_ = doubts(now) + 1;
  stopped_at_ = asked_at_ = now;
  has_timed_a_move_ = true;
}

void MoveCost::begin_epoch(WallTime now, bool has_vms) {
  repeated_ = 0;
  if (has_vms && !stopped_at_) {
    stopped_at_ = now;
  }
}

void MoveCost::note_under_way(WallTime now, uint64_t bytes) {
  moving_bytes_ = static_cast<double>(bytes) / kMovedBytesPerSecond;
  if (const std::optional<WallTime> stopped_at = std::exchange(stopped_at_, {})) {
    timed_ = in_seconds(now - *stopped_at) - moving_bytes_;
  }
}

void MoveCost::note_success() { doubts_ = std::max(doubts_ - 1, 0.0); }

double MoveCost::between_hosts(WallTime now) const {
  return given(has_timed_a_move_ ? kLeastSecondsToMove : kGuessBetweenHosts, now);
}

double MoveCost::within_a_host(WallTime now) const { return given(kLeastSecondsToMove, now); }

// Each move that did not pay makes the next harder to justify for a while, in case the measurements mislead.
double MoveCost::given(double guess, WallTime now) const {
  return (std::max(guess, timed_.value_or(0)) + moving_bytes_ + repeated_) * (1 + doubts(now));
}

double MoveCost::doubts(WallTime now) const {
  return doubts_ * std::exp2(-in_seconds(now - asked_at_) / kSecondsToHalveADoubt);
}

}  // namespace simclock::cluster

#include "cluster/coordinator/planning/move_cost.h"

#include <algorithm>
#include <cmath>

namespace simclock::cluster {
namespace {

constexpr double kRestoredBytesPerSecond = 5e8;
constexpr double kSecondsToHalveADoubt = 60;
// It has cost two moves, and a trial at a worse pace.
constexpr double kDoubtsFromAFailure = 8;

}  // namespace

double MoveCost::of_bytes(uint64_t bytes) { return static_cast<double>(bytes) / kRestoredBytesPerSecond; }

void MoveCost::note_asked(WallTime now, uint64_t bytes) {
  doubts_ = doubts(now) + 1;
  asked_at_ = now;
  asked_for_bytes_ = of_bytes(bytes);
}

void MoveCost::note_standstill(Duration lasting) { timed_ = in_seconds(lasting) - asked_for_bytes_; }

void MoveCost::note_success() { doubts_ = std::max(doubts_ - 1, 0.0); }

void MoveCost::note_failure(WallTime now) {
  doubts_ = 2 * doubts(now) + kDoubtsFromAFailure;
  asked_at_ = now;
}

// Each move that did not pay makes the next harder to justify for a while, in case the measurements mislead.
double MoveCost::of(uint64_t bytes, Duration least, WallTime now) const {
  return (std::max(in_seconds(least), timed_) + of_bytes(bytes)) * (1 + doubts(now));
}

double MoveCost::doubts(WallTime now) const {
  return doubts_ * std::exp2(-in_seconds(now - asked_at_) / kSecondsToHalveADoubt);
}

}  // namespace simclock::cluster

#include "cluster/protocol/stall_judge.h"

namespace simclock::cluster {
namespace {

// Longer than from one checkpoint to the next, which is when slow disks show.
constexpr int kTimeoutsToForget = 60;
constexpr Duration kLongestBetweenReports = 600ms;
// Disks that are equally slow are seldom equally far into a sync.
constexpr int kStallsToRemember = 4;
// The patience at a third stall.
constexpr int kTimeoutsToAvoid = 4;
// So that trying a host again takes a small and falling share of the run.
constexpr int kAvoidedPerTimeLost = 32;

}  // namespace

void StallJudge::note(const Stall& stall, WallTime now) {
  // A hung disk stops the workers too, and is the thing to name.
  if (const Stall* known = this->stall(now); known == nullptr || known->part <= stall.part) {
    stall_ = stall;
    heard_ = now;
  }
  if (stall.part == Stall::Part::kAgent && 2 * stall.lasting >= slowness(now)) {
    slowness_ = std::max(slowness(now), stall.lasting);
    slow_until_ = now + kStallsToRemember * slowness_;
  }
  if (stall.lasting >= host_timeout_) {
    patience_.remind(kTimeoutsToForget * host_timeout_, now);
  }
}

void StallJudge::convict(const Stall& stall, WallTime now) {
  const Duration patience = patience_.strike(host_timeout_, kTimeoutsToForget * host_timeout_, now);
  stall_.reset();
  if (stall.part == Stall::Part::kWorker) {
    lost_to_workers_ += patience;
    if (patience >= kTimeoutsToAvoid * host_timeout_) {
      avoided_until_ = now + kAvoidedPerTimeLost * lost_to_workers_;
    }
  }
}

const Stall* StallJudge::stall(WallTime now) const {
  return stall_ && now - heard_ <= kLongestBetweenReports ? &*stall_ : nullptr;
}

}  // namespace simclock::cluster

#include "cluster/protocol/stall_judge.h"

namespace simclock::cluster {
namespace {

// Longer than from one checkpoint to the next, which is when slow disks show.
constexpr int kTimeoutsToForget = 60;
constexpr Duration kLongestBetweenReports = 600ms;
// The patience at a third stall.
constexpr int kTimeoutsToAvoid = 4;
// So that trying a host again takes a small and falling share of the run.
constexpr int kAvoidedPerTimeLost = 32;

}  // namespace

void StallJudge::note(HostId host, const Stall& stall, WallTime now) {
  Case& its = cases_[host];
  // A hung disk stops the workers too, and is the thing to name.
  if (const Stall* known = stall_of(host, now); known == nullptr || known->part <= stall.part) {
    its.stall = stall;
    its.heard = now;
  }
  if (stall.lasting >= host_timeout_) {
    its.patience.remind(kTimeoutsToForget * host_timeout_, now);
  }
}

void StallJudge::convict(HostId host, const Stall& stall, WallTime now) {
  Case& its = cases_[host];
  const Duration patience = its.patience.strike(host_timeout_, kTimeoutsToForget * host_timeout_, now);
  its.stall.reset();
  if (stall.part == Stall::Part::kWorker) {
    its.lost_to_workers += patience;
    if (patience >= kTimeoutsToAvoid * host_timeout_) {
      its.avoided_until = now + kAvoidedPerTimeLost * its.lost_to_workers;
    }
  }
}

bool StallJudge::avoids(HostId host, WallTime now) const {
  const auto found = cases_.find(host);
  return found != cases_.end() && now < found->second.avoided_until;
}

Duration StallJudge::patience_with(HostId host, WallTime now) const {
  const auto found = cases_.find(host);
  return found == cases_.end() ? host_timeout_ : found->second.patience.span(host_timeout_, now);
}

const Stall* StallJudge::stall_of(HostId host, WallTime now) const {
  const auto found = cases_.find(host);
  if (found == cases_.end() || now - found->second.heard > kLongestBetweenReports) {
    return nullptr;
  }
  const std::optional<Stall>& stall = found->second.stall;
  return stall ? &*stall : nullptr;
}

}  // namespace simclock::cluster

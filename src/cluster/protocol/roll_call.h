#pragma once

#include <algorithm>
#include <map>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Workers wait for a silent host by themselves only if it has guests. So they need a permit for each interval in which
// they have work, and get it once every voter without guests has answered for that interval.
class RollCall {
 public:
  RollCall(Team& team, const engine::Plan& plan, const Electorate& voters, Instant from) : team_(team) {
    for (const auto& [host, disk] : voters) {
      if (std::ranges::count(plan.workers, host, &engine::WorkerSummary::host) == 0) {
        answered_[host] = asked_ = from + records::kInterval;
      }
    }
  }

  [[nodiscard]] Instant permitted_until() const {
    Instant until = kNever;
    for (const auto& [host, answered] : answered_) {
      until = std::min(until, answered);
    }
    return until;
  }

  void on_wanted(Instant until) {
    if (until > asked_) {
      asked_ = until;
      for (const auto& [host, answered] : answered_) {
        team_.send(host, CallRoll{until});
      }
    }
  }

  void on_present(HostId host, Instant until) {
    const Instant before = permitted_until();
    if (const auto answered = answered_.find(host); answered != answered_.end()) {
      answered->second = std::max(answered->second, until);
    }
    permit_if_past(before);
  }

  void dismiss(HostId host) {
    const Instant before = permitted_until();
    answered_.erase(host);
    permit_if_past(before);
  }

 private:
  void permit_if_past(Instant before) const {
    if (const Instant until = permitted_until(); until > before) {
      team_.send(team_.runners, Permit{until});
    }
  }

  Team& team_;
  Instant asked_ = kNever;
  std::map<HostId, Instant> answered_;
};

}  // namespace simclock::cluster

#pragma once

#include <map>
#include <set>
#include <utility>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Workers wait for a silent host by themselves only if it has guests. So they need a permit for each interval in which
// they have work, and get it once every voter without guests has answered for that interval.
class RollCall {
 public:
  RollCall(Team& team, const engine::Plan& plan, const Electorate& voters, Instant from) : team_(team) {
    called_ = hosts_of(voters);
    for (const engine::WorkerSummary& worker : plan.workers) {
      called_.erase(worker.host);
    }
    for (const HostId host : called_) {
      answered_[host] = answers_.insert(asked_ = from + records::kInterval);
    }
  }

  [[nodiscard]] Instant permitted_until() const { return answers_.empty() ? kNever : *answers_.begin(); }

  void on_wanted(Instant until) {
    if (until > asked_) {
      asked_ = until;
      team_.send(called_, CallRoll{until});
    }
  }

  void on_present(HostId host, Instant until) {
    const Instant before = permitted_until();
    if (const auto answered = answered_.find(host); answered != answered_.end() && until > *answered->second) {
      answers_.erase(std::exchange(answered->second, answers_.insert(until)));
    }
    if (permitted_until() > before) {
      team_.send(team_.runners, Permit{permitted_until()});
    }
  }

  void dismiss(HostId host) {
    called_.erase(host);
    on_present(host, kNever);
  }

 private:
  Team& team_;
  Hosts called_;
  Instant asked_ = kNever;
  std::multiset<Instant> answers_;  // Each host's last.
  std::map<HostId, std::multiset<Instant>::iterator> answered_;
};

}  // namespace simclock::cluster

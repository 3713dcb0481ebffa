#pragma once

#include <map>
#include <set>
#include <utility>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Such a notice changes nothing else, so the coordinator can take it while it is busy with a plan.
inline bool is_for_roll_call(const Notice& notice) {
  return std::holds_alternative<engine::PermitWanted>(notice.body) || std::holds_alternative<Present>(notice.body);
}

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

  [[nodiscard]] Instant permitted_until() const { return std::min(answered_until(), stays_at_.value_or(kNever)); }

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

  // If the workers have needed no permits, they now do from `next` on.
  void admit(HostId host, Instant next) {
    if (!called_.insert(host).second) {
      return;
    }
    const bool is_first = answered_until() == kNever;
    answered_[host] = answers_.insert(is_first ? asked_ = next : answered_until());
    if (is_first) {
      team_.send(team_.runners, Permit{permitted_until(), true});
    }
    team_.send(host, CallRoll{asked_});
  }

  // The workers go no further than that, whoever answers, until it is called without one.
  void stay_at(std::optional<Instant> limit) {
    if (std::exchange(stays_at_, limit) != limit) {
      team_.send(team_.runners, Permit{permitted_until(), true});
    }
  }
  [[nodiscard]] std::optional<Instant> stays_at() const { return stays_at_; }

 private:
  [[nodiscard]] Instant answered_until() const { return answers_.empty() ? kNever : *answers_.begin(); }

  Team& team_;
  Hosts called_;
  std::optional<Instant> stays_at_;
  Instant asked_ = kNever;
  std::multiset<Instant> answers_;  // Each host's last.
  std::map<HostId, std::multiset<Instant>::iterator> answered_;
};

}  // namespace simclock::cluster

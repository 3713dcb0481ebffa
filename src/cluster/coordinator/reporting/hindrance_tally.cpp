#include "cluster/coordinator/reporting/hindrance_tally.h"

#include <utility>

namespace simclock::cluster {

void HindranceTally::begin_epoch(bool hosts_share_memory) {
  hosts_share_memory_ = hosts_share_memory;
  glances_.clear();
  at_work_ = {};
  shares_ = {{{cause_name(Task::kStarting), 1}}};
}

void HindranceTally::add(HostId host, const std::vector<Hindrance>& seen) {
  for (const auto& [task, guest] : seen) {
    ++glances_[host].all;
    if (task == Task::kOtherHosts) {
      ++glances_[host].waiting;
      continue;
    }
    ++at_work_.by_cause[cause_name(task)];
    if (guest) {
      ++at_work_.by_guest[scenario_.guests.at(*guest).name];
    }
  }
}

WallTimeUse HindranceTally::take_shares() {
  if (glances_.empty()) {
    return shares_;
  }
  // Most hosts wait for the busiest one's work. Only what even that one waits is lost on the way between them.
  double waiting = hosts_share_memory_ && at_work_.total() > 0 ? 0 : 1;
  for (const auto& [host, glances] : std::exchange(glances_, {})) {
    waiting = std::min(waiting, static_cast<double>(glances.waiting) / static_cast<double>(glances.all));
  }
  shares_ = {};
  if (waiting > 0) {
    shares_.by_cause[cause_name(hosts_share_memory_ ? Task::kKeepingStep : Task::kOtherHosts)] = waiting;
  }
  if (const WallTimeUse at_work = std::exchange(at_work_, {}); waiting < 1) {
    shares_.add(at_work, (1 - waiting) / at_work.total());
  }
  return shares_;
}

}  // namespace simclock::cluster

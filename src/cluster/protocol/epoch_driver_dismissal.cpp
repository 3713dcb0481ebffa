// The EpochDriver's part that leaves out a host without guests. The members change as they do between epochs, by a
// ledger that names both sets, and the copies that the host had are made again before anything more counts as saved.

#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

bool EpochDriver::can_dismiss(HostId host) const {
  const Ledger& ledger = proposal().ledger;
  Electorate others = ledger.electorates.back();
  return others.erase(host) > 0 && !is_cramped_ && !team_.runners.contains(host) &&
         team_.members.size() - team_.members.count(host) > 1 && started_ && has_committed_ && repaired() &&
         !ledger.outcome && ledger.electorates.size() == 1 && has_quorum(ledger.electorates, others);
}

void EpochDriver::dismiss(HostId host, WallTime now) {
  team_.members.erase(host);
  team_.voters.erase(host);
  History next = proposal();
  next.ledger.electorates.push_back(Electorate(next.ledger.electorates.back()));
  next.ledger.electorates.back().erase(host);
  next.ledger.witnesses.erase(host);
  if (round_ && round_->id() != next.ledger.checkpoint) {
    round_->copy_again();
  }
  committer_.propose(std::move(next), now);
  roll_call_.dismiss(host);
  logs_.replace_partner(host);
  patrol_.start_over();
  repair_ = {};
  found_copies_.reset();
  surplus_.clear();
  holdings_ = {};
  unlisted_ = team_.members;
  team_.send(team_.members, List{});
}

void EpochDriver::on_listed(HostId host, const Listed& answer) {
  if (tidying_) {
    return tidying_->on_listed(host, answer);
  }
  if (unlisted_.erase(host) == 0) {
    return;
  }
  holdings_.claim(host, answer.inventory);
  if (unlisted_.empty()) {
    History settled = proposal();
    // The growing logs see to themselves.
    settled.ledger.logs_by_epoch.back().logs.clear();
    begin_repair(settled);
  }
}

}  // namespace simclock::cluster

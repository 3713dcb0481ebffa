// The EpochDriver's part that sees to where copies lie, and to disks that have too little room.

#include <fmt/format.h>

#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

void EpochDriver::begin_repair(const History& history, WallTime now) {
  Keeping keeping = choose_keepers(team_, holdings_, history, plan_, now);
  surplus_ = std::move(keeping.surplus);
  repair_.send(team_, Obtain::Purpose::kKeep, keeping.kept);
}

std::optional<Shortage> EpochDriver::refusal() const {
  if (const auto host = restore_.refused_by()) {
    return Shortage{*host, Shortage::Of::kDisk, "its disk has no room for its guests' part of the checkpoint"};
  }
  if (const auto host = repair_.refused_by()) {
    return Shortage{*host, Shortage::Of::kCopies,
                    "its disk has no room for second copies of the records and checkpoint"};
  }
  return std::nullopt;
}

void EpochDriver::advance_room(WallTime now) {
  if (repaired() || is_cramped_) {
    committer_.release(now);
  }
  // Until a commit, the next coordinator may be elected by hosts that know nothing of these keepers.
  if (!has_committed_) {
    return;
  }
  if (repair_.done() && !surplus_.empty()) {
    team_.ship(Obtain::Purpose::kShed, std::exchange(surplus_, {}));
  }
  if (is_cramped_ && !tidying_ && restore_.answered() && (!started_ || repair_.answered())) {
    History settled = proposal();
    if (!settled.ledger.outcome) {
      settled.ledger.logs_by_epoch.back().logs.clear();
    }
    tidying_.emplace(team_, std::move(settled));
  }
}

}  // namespace simclock::cluster

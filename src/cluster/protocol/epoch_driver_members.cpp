// The EpochDriver's part that changes the members without guests while the workers go on. First the copies are put
// where the new members call for, and nothing more counts as saved until they are. Then the voters change as they do
// between epochs, by a ledger that names both sets. Only a host that is lost is voted out at once.

#include "cluster/protocol/epoch_driver.h"
#include "cluster/protocol/lineage.h"
#include "records/format/interval.h"

namespace simclock::cluster {

bool EpochDriver::is_settled() const {
  return can_checkpoint() && !is_cramped_ && !finishing() && !proposal().ledger.outcome && team_.leaving.empty() &&
         are_voters_committed_;
}

bool EpochDriver::can_dismiss(HostId host) const {
  const Ledger& ledger = proposal().ledger;
  Electorate others = ledger.electorates.back();
  others.erase(host);
  // Each loss before the last is committed sends every voter a longer ledger. For very many, one election is cheaper.
  constexpr size_t kMostSeatsInPassing = 512;
  if ((ledger.electorates.size() - 1) * others.size() > kMostSeatsInPassing) {
    return false;
  }
  // A lone member has no witnesses.
  return !is_cramped_ && !team_.runners.contains(host) && started_ && has_committed_ && !ledger.outcome &&
         (team_.members.size() - team_.members.count(host) > 1 || others.size() == 1) &&
         !unmet_electorate(ledger, others);
}

bool EpochDriver::hears_quorum_without(HostId host, WallTime now) const {
  Electorate heard = proposal().ledger.electorates.back();
  std::erase_if(heard, [&](const auto& seat) { return seat.first == host || team_.roster.is_quiet(seat.first, now); });
  return !unmet_electorate(proposal().ledger, heard);
}

void EpochDriver::dismiss(HostId host, WallTime now) {
  for (Hosts* hosts : {&team_.members, &team_.leaving, &team_.witnesses, &entering_}) {
    hosts->erase(host);
  }
  team_.voters.erase(host);
  team_.receipts.forget(host);
  dismissed_.insert(host);
  if (team_.members.size() < team_.wanted_copies) {
    keep_back_leavers(host_name(host) + " was lost meanwhile");
  }
  roll_call_.dismiss(host);
  propose_voters({}, {host}, now);
  repair_again();
}

void EpochDriver::admit(HostId host, uint64_t disk, Instant clock, WallTime now) {
  const Spread before = spread_of(team_.roster, team_.members, team_.wanted_copies);
  team_.members.insert(host);
  team_.witnesses.erase(host);
  team_.voters[host] = disk;
  entering_.insert(host);
  dismissed_.erase(host);
  found_copies_.reset();
  roll_call_.admit(host, records::start_of(records::interval_of(clock) + 1));
  // It brings the room whose lack has put them off.
  if (std::exchange(policy_.no_checkpoint_before, kStart) > kStart) {
    checkpoint_soon();
  }
  if (spread_of(team_.roster, team_.members, team_.wanted_copies) != before) {
    place_copies_anew(now);
  }
}

void EpochDriver::place_copies_anew(WallTime now) {
  propose_voters({}, {}, now);
  repair_again();
}

void EpochDriver::retire(HostId host, WallTime now) {
  team_.leaving.insert(host);
  if (team_.members.erase(host) > 0) {
    place_copies_anew(now);
  }
}

bool EpochDriver::is_losing_a_rack() const {
  Hosts all = team_.members;
  all.insert(team_.leaving.begin(), team_.leaving.end());
  return !team_.leaving.empty() && spread_of(team_.roster, all, team_.wanted_copies).racks >
                                       spread_of(team_.roster, team_.members, team_.wanted_copies).racks;
}

void EpochDriver::keep_back_leavers(const std::string& why) {
  for (const HostId host : std::exchange(team_.leaving, {})) {
    kept_back_[host] = why;
    if (!team_.witnesses.contains(host)) {
      team_.members.insert(host);
    }
  }
}

// Whichever of two voters is lost, the other must be able to take over with the run's other hosts. A command instead
// outlives its hosts, and goes on with the lower-numbered voter alone. No ledger can allow both.
Electorate EpochDriver::absentees_beside(const Electorate& voters) const {
  const Charter& charter = team_.io.charter();
  Electorate absent = policy_.is_deputy && voters.size() == 2 ? undrained_hosts(charter) : Electorate{};
  std::erase_if(absent, [&](const auto& seat) {
    return voters.contains(seat.first) || !seat_voters({seat}, voters).empty() || seat.second == kAnyDisk ||
           charter.hosts[seat.first].state == HostState::kLeaving;
  });
  return absent;
}

bool EpochDriver::has_outdated_absentees() const {
  const Ledger& ledger = proposal().ledger;
  return ledger.absentees_of(ledger.electorates.size() - 1) != absentees_beside(ledger.electorates.back());
}

// Every voter syncs it even if none changes, since logs may be about to reach hosts that are no clerks.
void EpochDriver::propose_voters(const Hosts& added, const Hosts& removed, WallTime now) {
  History next = proposal();
  Ledger& ledger = next.ledger;
  Electorate voters = ledger.electorates.back();
  std::ranges::for_each(added, [&](HostId host) { voters[host] = team_.voters.at(host); });
  std::ranges::for_each(removed, [&](HostId host) { voters.erase(host); });
  std::erase_if(ledger.witnesses, [&](HostId host) { return added.contains(host) || removed.contains(host); });
  if (voters != ledger.electorates.back() && voters.size() == 1) {
    ledger.saved_until = saved_beside_lone_host(ledger, {});
  }
  if (voters != ledger.electorates.back() || has_outdated_absentees()) {
    ledger.add_electorate(voters, absentees_beside(voters), [](const auto&, const auto&) { return false; });
  }
  are_voters_committed_ = false;
  committer_.propose(std::move(next), now);
}

bool EpochDriver::seat_members(WallTime now) {
  if (proposal().ledger.electorates.size() == 1 && has_outdated_absentees()) {
    propose_voters({}, {}, now);
    return true;
  }
  if ((entering_.empty() && team_.leaving.empty()) || !has_all_copies() || proposal().ledger.electorates.size() > 1) {
    return false;
  }
  for (const HostId host : team_.leaving) {
    roll_call_.dismiss(host);
    team_.witnesses.erase(host);
    team_.receipts.forget(host);
  }
  pruned_to_.reset();  // A host that has been away has old checkpoints.
  propose_voters(std::exchange(entering_, {}), std::exchange(team_.leaving, {}), now);
  logs_.review_partners();
  return true;
}

void EpochDriver::copy_new_files_again() {
  if (round_ && round_->id() != proposal().ledger.checkpoint) {
    round_->copy_again();
  }
  if (!proposal().ledger.outcome) {
    final_files_.copy_again();
  }
  logs_.review_partners();
}

void EpochDriver::repair_again() {
  copy_new_files_again();
  patrol_.start_over();
  shelver_.start_over();
  repair_ = {};
  found_copies_.reset();
  copies_at_hand_.reset();
  surplus_.clear();
  holdings_ = {};
  unlisted_ = hosts_of(proposal().ledger.electorates.back());
  unlisted_.insert(entering_.begin(), entering_.end());
  team_.send(unlisted_, List{});
}

void EpochDriver::on_listed(HostId host, const Listed& answer) {
  if (tidying_) {
    return tidying_->on_listed(host, answer);
  }
  if (unlisted_.erase(host) == 0) {
    return;
  }
  holdings_.claim(host, answer.inventory);
  if (!unlisted_.empty()) {
    return;
  }
  copies_at_hand_ =
      holdings_.count_claimed_copies(proposal().ledger, std::bind_front(&Roster::machine_of, &team_.roster));
  const History settled = settled_history();
  // An election waits for the hosts that had it.
  if (const std::vector<StoredFile> lost = holdings_.unclaimed(settled.files()); !lost.empty()) {
    unclaimed_ = lost.front().name;
  } else {
    begin_repair(settled);
  }
}

}  // namespace simclock::cluster

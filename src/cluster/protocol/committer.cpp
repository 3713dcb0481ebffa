#include "cluster/protocol/committer.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/lineage.h"

namespace simclock::cluster {

void Committer::propose(History history, WallTime now) {
  // The others must know of one of this epoch, whose removal keeps them from going on by themselves.
  const bool is_for_clerks = history.manifest.id != proposal_.manifest.id &&
                             known_to_all_ > CheckpointId{team_.epoch, kStart} && is_lost_with_clerks(history.manifest);
  proposal_.manifest = std::move(history.manifest);
  begin_round(std::move(history.ledger), is_for_clerks ? Round::kCheckpoint : Round::kForAll, now);
}

bool Committer::is_lost_with_clerks(const CheckpointManifest& manifest) const {
  return std::ranges::any_of(manifest.pieces, [&, folder = manifest.id.folder()](const StoredFile& piece) {
    const auto keepers = team_.may_keep.find(piece.name);
    return piece.name.starts_with(folder) && keepers != team_.may_keep.end() &&
           std::ranges::includes(clerks_, keepers->second);
  });
}

void Committer::begin_round(Ledger ledger, Round round, WallTime now) {
  moved_at_ = sequence_ == 0 || ledger.shown_until > proposal_.ledger.shown_until ? now : moved_at_;
  if (sequence_ > 0 && !busy_) {
    ledger.last_commit = proposal_.ledger.version;
    ledger.committed = proposal_.ledger.standing();
    ledger.announceable_until = proven_part_of(std::move(proposal_.ledger)).saved_until;
  } else if (!ledger.last_commit) {
    ledger.last_commit = Version{};
  }
  if (ledger.electorates.back().size() == 1) {
    ledger.announceable_until = ledger.saved_until;
  }
  if (sequence_ == 0 || (round != Round::kProof && ledger.charter.revision != team_.io.charter().revision)) {
    ledger.charter = team_.io.charter();
  }
  ledger.version = {team_.epoch, ++sequence_};
  proposal_.ledger = std::move(ledger);
  proposed_at_ = now;
  busy_ = true;
  accepted_by_.clear();

  Commit order{sealer_.next(proposal_.ledger)};
  if (order.ledger.seal == 0 || round == Round::kForAll) {
    audience_ = find_audience();
    clerks_.clear();
  }
  const CheckpointId& checkpoint = proposal_.manifest.id;
  const bool some_lack_it = clerks_.empty() && std::exchange(known_to_all_, checkpoint) != checkpoint;
  if (some_lack_it || round == Round::kForAll || round == Round::kCheckpoint) {
    order.manifest = proposal_.manifest;
  }
  const Hosts& syncing = clerks_.empty() ? audience_ : clerks_;
  const bool is_last_proof =
      round == Round::kProof && proposal_.ledger.announceable_until >= proposal_.ledger.saved_until;
  awaited_ = round == Round::kProof && !is_last_proof ? syncing : audience_;
  held_back_.reset();
  if (is_last_proof && audience_.size() == 2 && syncing == audience_ &&
      audience_ == hosts_of(proposal_.ledger.electorates.back())) {
    team_.send(*syncing.begin(), order);
    awaited_.erase(held_back_.emplace(*syncing.rbegin(), std::move(order)).first);
    return;
  }
  if (!is_withheld_) {
    team_.send(syncing, std::move(order));
  }
  if (awaited_.size() > syncing.size()) {
    auto kept = logs_.secured_by_keeper();
    for (const HostId host : awaited_) {
      if (!syncing.contains(host)) {
        team_.send(
            host, Confirm{sequence_, std::move(kept[host]), is_last_proof ? proposal_.ledger.last_commit : std::nullopt,
                          proposal_.ledger.committed.saved_until});
      }
    }
  }
}

Hosts Committer::find_audience() const {
  Hosts audience = electors_among(proposal_.ledger, team_.voters);
  for (const Electorate& electorate : proposal_.ledger.electorates) {
    for (const auto& [host, disk] : electorate) {
      if (team_.voters.contains(host)) {
        audience.insert(host);
      }
    }
  }
  return audience;
}

// For a proposal that every voter has synced. They lie as far apart as copies do.
Hosts Committer::choose_clerks() const {
  const Ledger& ledger = proposal_.ledger;
  // An epoch that goes on from records with one copy withholds its ledger, and so briefs nobody before its repair.
  if (ledger.outcome || ledger.electorates.size() > 1 || ledger.saved_until < ledger.shown_until ||
      ledger.members() != team_.members) {
    return {};
  }
  Hosts clerks = logs_.sole_keepers_of_one(ledger.logs_by_epoch.back().logs);
  const Hosts voters = hosts_of(ledger.electorates.back());
  const auto is_idle = [this](HostId host) { return !team_.runners.contains(host); };
  while (const auto next = clerks.empty() || clerks.size() >= clerks_wanted_
                               ? std::nullopt
                               : next_keeper(team_.roster, {clerks, voters, voters, is_idle})) {
    clerks.insert(*next);
  }
  return clerks;
}

void Committer::release(WallTime now) {
  if (std::exchange(is_withheld_, false)) {
    proposed_at_ = now;
    team_.send(audience_, Commit{proposal_.ledger, proposal_.manifest});
  }
}

bool Committer::is_accepted() const {
  const std::vector<Electorate>& electorates = proposal_.ledger.electorates;
  return !clerks_.empty() ? awaited_.empty()
                          : accepted_by_.size() >= electorates.back().size() &&
                                std::ranges::includes(accepted_by_, electorates.back()) &&
                                !unmet_electorate(proposal_.ledger, accepted_by_);
}

bool Committer::on_accepted(HostId host, const Accepted& answer, WallTime now) {
  if (!busy_ || answer.sequence != sequence_ || awaited_.erase(host) == 0) {
    return false;
  }
  accepted_by_.emplace(host, team_.voters.at(host));
  if (auto second = awaited_.empty() ? std::exchange(held_back_, {}) : std::nullopt) {
    proposed_at_ = now;
    awaited_.insert(second->first);
    team_.send(second->first, std::move(second->second));
  }
  if (held_back_ || !is_accepted()) {
    return false;
  }
  busy_ = false;
  if (clerks_.empty()) {
    clerks_ = choose_clerks();
  }
  const Ledger& ledger = proposal_.ledger;
  // A run may end at an instant that is saved already.
  const bool first_proves_end = ledger.outcome && ledger.electorates.back().size() > 1 &&
                                ledger.proves_its_standing() && !std::exchange(is_end_proven_, true);
  if (!ledger.proves_its_standing() || ledger.announceable_until < ledger.saved_until || first_proves_end) {
    begin_round(ledger, Round::kProof, now);
  }
  return !busy_;
}

}  // namespace simclock::cluster

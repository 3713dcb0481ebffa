// The EpochDriver's part that sees to where copies lie, and to disks that have too little room.

#include <fmt/format.h>

#include <algorithm>

#include "base/disk_reserve.h"
#include "cluster/protocol/epoch_driver.h"
#include "cluster/protocol/pruning.h"
#include "records/format/interval.h"

namespace simclock::cluster {

History EpochDriver::settled_history() const {
  History settled = proposal();
  if (!settled.ledger.outcome) {
    settled.ledger.logs_by_epoch.back().logs.clear();
  }
  return settled;
}

void EpochDriver::begin_repair(const History& history) {
  Keeping keeping = choose_keepers(team_, holdings_, history, plan_);
  if (!keeping.fits && !team_.leaving.empty()) {
    keep_back_leavers("the other disks have no room for its copies");
    copy_new_files_again();
    keeping = choose_keepers(team_, holdings_, history, plan_);
  }
  crowded_ = std::move(keeping.crowded);
  warn_of_one_rack();
  surplus_ = std::move(keeping.surplus);
  repair_.send(team_, Obtain::Purpose::kKeep, keeping.kept);
  keepers_.clear();
  for (const auto& [host, files] : keeping.kept) {
    for (const Wanted& wanted : files) {
      keepers_[wanted.file.name].insert(host);
    }
  }
}

void EpochDriver::warn_of_one_rack() const {
  if (std::ranges::any_of(crowded_, [](const auto& file) { return file.second == 1; })) {
    team_.io.warn("all copies of some files lay in one rack, since no disk in another had room for them");
  }
  if (team_.keeps_two_copies() && spread_of(team_.roster, team_.keepers(), team_.copies()).racks == 1) {
    const Hosts keepers = team_.keepers();
    const auto is_unsure = [&](HostId host) { return team_.roster.of(host).rack.empty(); };
    const std::string& rack = team_.roster.of(*keepers.begin()).rack;
    const auto is_elsewhere = [&](const HostStanding& its) { return its.is_listed && its.rack != rack; };
    if (std::ranges::any_of(keepers, is_unsure)) {
      team_.io.warn("no two hosts were sure to be in different racks, so all copies may be lost together");
    } else if (team_.roster.where(is_elsewhere).empty()) {
      team_.io.warn(describe_only_rack(rack));
    } else {
      team_.io.warn(fmt::format(
          "only hosts of rack {} were left, so all copies may be lost together until one of another rack joins", rack));
    }
  }
}

std::optional<CopyCount> EpochDriver::count_copies() const {
  const std::vector<StoredFile> results = proposal().ledger.results();
  if (!repaired() || results.empty()) {
    return found_copies_;
  }
  std::map<std::string, Hosts> keepers = logs_.keepers();
  keepers.insert(keepers_.begin(), keepers_.end());
  CopyCount count;
  for (const StoredFile& file : results) {
    count.add_file(is_final_file(file.name) ? team_.receipts.holders_of(file) : keepers[file.name],
                   std::bind_front(&Roster::machine_of, &team_.roster));
  }
  return count;
}

std::vector<Shortage> EpochDriver::refusals() const {
  std::vector<Shortage> refusals;
  const auto add = [&](const Hosts& hosts, Shortage::Of of, const char* what) {
    for (const HostId host : hosts) {
      refusals.push_back({of, host, fmt::format("its disk has no room for {}", what)});
    }
  };
  add(restore_.refused_by(), Shortage::Of::kDisk, "its guests' part of the checkpoint");
  add(repair_.refused_by(), Shortage::Of::kCopies, "second copies of the records and checkpoint");
  add(final_files_.refused_by(), Shortage::Of::kFinalFiles, "second copies of the guests' files");
  return refusals;
}

// A whole repeat can stand in for records that are lost later, so it is worth its room unless that is scarce.
Instant EpochDriver::abridged_until(const Ledger& ledger) const {
  constexpr uint64_t kShareForRepeats = 4;
  const uint64_t logged = total_length(ledger.logs());
  const bool is_scarce = logged > kLastDiskReserve && std::ranges::any_of(team_.members, [&](HostId host) {
                           const Stock* stock = team_.roster.stocks().of(host);
                           return stock != nullptr && logged > stock->disk_free_bytes / kShareForRepeats;
                         });
  return policy_.repeatable && is_scarce ? records::start_of(records::interval_of(ledger.shown_until)) : kStart;
}

// A plan that starts from time 0 takes the room of all checkpoints as free.
bool EpochDriver::counts_on_pruning(const History& history) const {
  return history.manifest.pieces.empty() && !history.ledger.outcome &&
         std::ranges::any_of(team_.members, [this](HostId host) {
           const Stock* stock = team_.roster.stocks().of(host);
           return stock != nullptr && matters_beside(bytes_of_checkpoints(*stock), stock->disk_free_bytes);
         });
}

void EpochDriver::order_pruning() {
  const CheckpointManifest& manifest = proposal().manifest;
  std::map<HostId, std::vector<StoredFile>> kept;
  for (const StoredFile& piece : manifest.pieces) {
    Hosts hosts = team_.may_keep[piece.name];
    std::ranges::copy(holdings_.holders(piece), std::inserter(hosts, hosts.end()));
    hosts.merge(move_ ? move_->fetchers_of(piece.name) : Hosts{});
    std::ranges::for_each(hosts, [&](HostId host) { kept[host].push_back(piece); });
  }
  for (const HostId keeper : team_.keepers()) {
    team_.send(keeper, Prune{manifest.id, std::move(kept[keeper]), committed_shelf_});
  }
  const Pruning pruning(manifest, team_.epoch);
  std::erase_if(team_.may_keep, [&](const auto& file) { return pruning.removes(file.first); });
  team_.receipts.forget(pruning);
}

HostAnswer EpochDriver::archive(const HostRequest& request) {
  const Ledger& ledger = proposal().ledger;
  const KeptFolder& archive = request.folder;
  if (archive.last_epoch >= team_.epoch.number || hash_of_logs(ledger, archive.last_epoch) != request.logs) {
    return {HostAnswer::Kind::kRefused, "the folder has another history of the run than its hosts have"};
  }
  const auto known = std::ranges::find(ledger.shelf.archives, archive.machine, &KeptFolder::machine);
  // Two commands on one machine would else keep taking each other's place.
  if (known == ledger.shelf.archives.end() || known->last_epoch < archive.last_epoch) {
    shelver_.add(request);
    return {};
  }
  return {has_committed_ && committed_shelf_ == ledger.shelf.revision ? HostAnswer::Kind::kDone
                                                                      : HostAnswer::Kind::kUnderWay,
          describe_archives(ledger)};
}

void EpochDriver::advance_room(WallTime now) {
  if (restored_ && !repair_.sent() && unlisted_.empty() && !unclaimed_ && !committer_.is_briefing()) {
    begin_repair(settled_history());
  }
  if (repaired() || is_cramped_ || awaits_pruning_) {
    committer_.release(now);
  }
  // Until a commit, the next coordinator may be elected by hosts that know nothing of these keepers.
  if (!has_committed_) {
    return;
  }
  if (awaits_pruning_ && !pruned_.sent()) {
    shed(team_, {}, pruned_);
  }
  if (repair_.done() && !surplus_.empty()) {
    team_.ship(Obtain::Purpose::kShed, std::exchange(surplus_, {}));
  }
  if (is_cramped_ && !tidying_ && restore_.answered() && (!restored_ || repair_.answered())) {
    tidying_.emplace(team_, settled_history());
  }
}

}  // namespace simclock::cluster

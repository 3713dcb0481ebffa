#include "cluster/protocol/shelver.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/serialize.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr size_t kLogsWorthMerging = 8;
// It is then left as it is. It is written and copied in about a second.
constexpr uint64_t kFullVolumeBytes = 64 << 20;
// A volume is written again with newer logs only if it is small, or at most this many times as large as they are.
constexpr uint64_t kMostRewriting = 8;

// Its file has only a guess at its length.
std::optional<Volume> next_volume(const Ledger& ledger) {
  const Shelf& shelf = ledger.shelf;
  Volume volume{.first_epoch =
                    1 + std::max(shelf.freed_epoch, shelf.volumes.empty() ? 0 : shelf.volumes.back().last_epoch)};
  uint64_t& bytes = volume.file.length;
  size_t logs = 0;
  for (const EpochLogs& past : ledger.logs_by_epoch) {
    if (past.epoch >= volume.first_epoch && past.epoch < ledger.version.epoch.number && bytes < kFullVolumeBytes) {
      volume.last_epoch = past.epoch;
      for (const StoredFile& log : past.logs) {
        logs += volume.takes(past.epoch, log) ? 1 : 0;
        bytes += volume.takes(past.epoch, log) ? log.length : 0;
      }
    }
  }
  for (auto earlier = shelf.volumes.rbegin();
       earlier != shelf.volumes.rend() && earlier->file.length < kFullVolumeBytes && bytes < kFullVolumeBytes &&
       earlier->file.length <= std::max(kLargestMergedLog, kMostRewriting * bytes);
       ++earlier) {
    volume.first_epoch = std::max(earlier->first_epoch, shelf.freed_epoch + 1);
    bytes += earlier->file.length;
  }
  return logs >= kLogsWorthMerging ? std::optional(volume) : std::nullopt;
}

// The last epoch that so many separate archives have.
uint32_t last_epoch_in(std::vector<KeptFolder> archives, size_t copies) {
  std::ranges::sort(archives, std::greater{}, &KeptFolder::last_epoch);
  std::set<uint64_t> folders;
  for (const KeptFolder& archive : archives) {
    if (folders.insert(archive.folder_id).second && folders.size() == copies) {
      return archive.last_epoch;
    }
  }
  return 0;
}

// A folder with a new id may be a copy of the one that had its last id, or that very folder. So the two count once,
// until the other's machine shows that it still finds the old id.
void note_archive(std::vector<KeptFolder>& archives, const KeptFolder& archive, const std::set<uint64_t>& past_ids) {
  if (std::ranges::count(archives, archive.folder_id, &KeptFolder::folder_id) == 0) {
    for (KeptFolder& other : archives) {
      other.folder_id = past_ids.contains(other.folder_id) ? archive.folder_id : other.folder_id;
    }
  }
  const auto same = std::ranges::find(archives, archive.machine, &KeptFolder::machine);
  KeptFolder& its = same != archives.end() ? *same : archives.emplace_back();
  its = its.last_epoch < archive.last_epoch ? archive : its;
}

}  // namespace

uint64_t hash_of_logs(const Ledger& ledger, uint32_t last_epoch) {
  return hash64(as_view(encode(ledger.logs_between(0, last_epoch))));
}

bool has_passed(const CheckpointManifest& manifest, uint32_t epoch) {
  if (manifest.id.epoch.number <= epoch || !manifest.bookmark || !manifest.bookmark->unread_from) {
    return false;
  }
  // Names sort as their epochs do.
  const LogOffsets& unread = *manifest.bookmark->unread_from;
  return unread.lower_bound(log_name({epoch + 1}, 0)) == unread.begin();
}

std::string describe_archives(const Ledger& ledger) {
  const auto end_of = [&](uint32_t epoch) { return scenario::format_duration(ledger.end_of_epoch(epoch) - kStart); };
  std::string text = ledger.shelf.freed_epoch == 0 ? "The hosts still keep all records"
                                                   : fmt::format("The hosts no longer keep the records before {}",
                                                                 end_of(ledger.shelf.freed_epoch));
  text += fmt::format(". They remove what {} machines have in separate folders:", ledger.wanted_copies);
  std::map<uint64_t, std::string> machines;
  for (const KeptFolder& archive : ledger.shelf.archives) {
    text +=
        fmt::format("\n  {}:{} has the records before {}", archive.machine, archive.folder, end_of(archive.last_epoch));
    if (const auto [first, is_new] = machines.try_emplace(archive.folder_id, archive.machine); !is_new) {
      text += fmt::format(
          ", but counts as the same folder as {}'s. If it is a copy on another disk, remove its records/archive-id, "
          "`free` it again, and then `free` the original",
          first->second);
    }
  }
  return text;
}

// The one that has most of it already.
HostId Shelver::choose_writer(const Ledger& ledger, const Volume& volume) const {
  std::map<HostId, uint64_t> bytes;
  for (const EpochLogs& past : ledger.logs_by_epoch) {
    for (const StoredFile& log : past.logs) {
      for (const HostId host :
           volume.takes(past.epoch, log) ? keepers_[ledger.home_of(past.epoch, log).name] : Hosts{}) {
        bytes[host] += log.length;
      }
    }
  }
  return std::ranges::max(team_.roster.stocks().roomy_among(team_.members), {},
                          [&](HostId host) { return bytes[host]; });
}

void Shelver::advance(const Ledger& ledger) {
  // The ledgers that prove what is saved must lie in logs of their own.
  if (volume_ || !team_.keeps_two_copies() || ledger.has_no_logs_yet() ||
      std::exchange(considered_, ledger.shelf.revision) == ledger.shelf.revision) {
    return;
  }
  volume_ = next_volume(ledger);
  if (!volume_) {
    return;
  }
  volume_->file = {volume_name(team_.epoch, tries_++)};
  const HostId writer = choose_writer(ledger, *volume_);
  Merge order{volume_->file.name};
  for (const EpochLogs& past : ledger.logs_by_epoch) {
    for (const StoredFile& log : past.logs) {
      if (volume_->takes(past.epoch, log)) {
        const Hosts& holders = keepers_[ledger.home_of(past.epoch, log).name];
        order.logs.push_back(team_.want(log, writer, {holders.begin(), holders.end()}));
      }
    }
  }
  team_.send(writer, std::move(order));
}

void Shelver::start_over() {
  considered_.reset();
  volume_.reset();
  copies_ = {};
}

void Shelver::on_merged(HostId host, const Merged& answer, const engine::Plan& plan) {
  if (!volume_ || answer.volume.name != volume_->file.name || answer.volume.length == 0 || copies_.sent()) {
    return;
  }
  volume_->file = answer.volume;
  Holdings holdings;
  holdings.claim(host, {{answer.volume.name, answer.volume.length}});
  const Keeping keeping = choose_keepers(team_, holdings, {.ledger = {.shelf = {{*volume_}}}}, plan);
  if (keeping.fits && keeping.crowded.empty()) {
    its_keepers_.clear();
    std::ranges::transform(keeping.kept, std::inserter(its_keepers_, its_keepers_.end()), &Shipment::value_type::first);
    copies_.send(team_, Obtain::Purpose::kNewCheckpoint, keeping.kept);
  }
}

std::optional<Shelf> Shelver::next_shelf(const History& history) const {
  const Ledger& ledger = history.ledger;
  Shelf shelf = ledger.shelf;
  if (volume_ && copies_.done()) {
    std::erase_if(shelf.volumes, [this](const Volume& each) { return each.last_epoch >= volume_->first_epoch; });
    shelf.volumes.push_back(*volume_);
  }
  for (const HostRequest& request : archives_) {
    note_archive(shelf.archives, request.folder, request.past_ids);
  }
  if (const uint32_t kept = last_epoch_in(shelf.archives, ledger.wanted_copies);
      kept > shelf.freed_epoch && has_passed(history.manifest, kept)) {
    shelf.freed_epoch = kept;
  }
  std::erase_if(shelf.volumes, [&](const Volume& each) { return shelf.has_freed(each.last_epoch); });
  if (shelf == ledger.shelf && archives_.empty() && !copies_.done()) {
    return std::nullopt;
  }
  ensure(std::ranges::adjacent_find(
             shelf.volumes, [](const Volume& one, const Volume& next) { return one.last_epoch >= next.first_epoch; }) ==
             shelf.volumes.end(),
         "two volumes have the same log");
  ++shelf.revision;
  return shelf;
}

void Shelver::on_proposed() {
  if (volume_ && copies_.done()) {
    keepers_[volume_->file.name] = its_keepers_;
    start_over();
  }
  archives_.clear();
}

}  // namespace simclock::cluster

#include "cluster/protocol/holdings.h"

#include <algorithm>

namespace simclock::cluster {

std::map<engine::PackId, Hosts> readers_of_packs(const CheckpointManifest& manifest, const engine::Plan& plan) {
  std::map<engine::PackId, Hosts> readers;
  for (const engine::WorkerSummary& worker : plan.workers) {
    for (const GuestId guest : worker.guests) {
      if (const auto packs = manifest.packs.find(guest); packs != manifest.packs.end()) {
        for (const engine::PackId pack : packs->second) {
          readers[pack].insert(worker.host);
        }
      }
    }
  }
  return readers;
}

void Holdings::claim(const Shipment& delivered) {
  for (const auto& [host, files] : delivered) {
    for (const Wanted& wanted : files) {
      inventories_[host][wanted.file.name] = wanted.file.length;
    }
  }
}

std::vector<HostId> Holdings::holders(const StoredFile& file) const {
  std::vector<HostId> found;
  for (const auto& [host, inventory] : inventories_) {
    if (const auto held = inventory.find(file.name); held != inventory.end() && held->second >= file.length) {
      found.push_back(host);
    }
  }
  return found;
}

std::vector<StoredFile> Holdings::unclaimed(std::vector<StoredFile> files) const {
  std::erase_if(files, [this](const StoredFile& file) { return !holders(file).empty(); });
  return files;
}

std::optional<CopyCount> Holdings::count_copies(const Ledger& ledger,
                                                const std::function<uint64_t(HostId)>& machine_of) const {
  const std::vector<StoredFile> logs = ledger.logs();
  if (logs.empty() ||
      !std::ranges::all_of(ledger.members(), [this](HostId host) { return inventories_.contains(host); })) {
    return std::nullopt;
  }
  CopyCount count;
  for (const StoredFile& log : logs) {
    const std::vector<HostId> found = holders(log);
    count.add_file({found.begin(), found.end()}, machine_of);
  }
  return count;
}

void Holdings::add_to(Shipment& shipment, const Team& team, HostId target, const StoredFile& file) const {
  Wanted wanted{file};
  for (const HostId holder : holders(file)) {
    if (holder != target) {
      (team.members.contains(holder) ? wanted.sources : wanted.outsiders).push_back(holder);
    }
  }
  if (file.name.starts_with(kLogsFolder)) {
    wanted.outsiders.push_back(kResultsFolder);
  }
  shipment[target].push_back(std::move(wanted));
}

Shipment Holdings::to_restore(const Team& team, const CheckpointManifest& manifest, const engine::Plan& plan) const {
  std::map<engine::PackId, Hosts> readers = readers_of_packs(manifest, plan);
  Shipment shipment;
  for (const StoredFile& piece : manifest.pieces) {
    const auto pack = engine::pack_at(piece.name);
    for (const HostId target : pack ? readers[*pack] : team.runners) {
      add_to(shipment, team, target, piece);
    }
  }
  return shipment;
}

}  // namespace simclock::cluster

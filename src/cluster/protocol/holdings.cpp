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

void Holdings::claim(HostId host, const Inventory& inventory) {
  forget(host);
  claimants_.insert(host);
  for (const auto& [name, length] : inventory) {
    lengths_[name][host] = length;
  }
}

void Holdings::claim(const Shipment& delivered) {
  for (const auto& [host, files] : delivered) {
    for (const Wanted& wanted : files) {
      claimants_.insert(host);
      lengths_[wanted.file.name][host] = wanted.file.length;
    }
  }
}

void Holdings::forget(HostId host) {
  if (claimants_.erase(host) > 0) {
    for (auto& [name, lengths] : lengths_) {
      lengths.erase(host);
    }
  }
}

std::vector<HostId> Holdings::holders(const StoredFile& file) const {
  std::vector<HostId> found;
  if (const auto held = lengths_.find(file.name); held != lengths_.end()) {
    for (const auto& [host, length] : held->second) {
      if (length >= file.length) {
        found.push_back(host);
      }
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
  return std::ranges::includes(claimants_, ledger.members()) ? count_claimed_copies(ledger, machine_of) : std::nullopt;
}

std::optional<CopyCount> Holdings::count_claimed_copies(const Ledger& ledger,
                                                        const std::function<uint64_t(HostId)>& machine_of) const {
  const std::vector<StoredFile> results = ledger.results();
  if (results.empty()) {
    return std::nullopt;
  }
  CopyCount count;
  for (const StoredFile& file : results) {
    const std::vector<HostId> found = holders(file);
    count.add_file({found.begin(), found.end()}, machine_of);
  }
  return count;
}

void Holdings::add_to(Shipment& shipment, const Team& team, HostId target, const StoredFile& file) const {
  Wanted wanted = team.want(file, target, holders(file));
  if (file.name.starts_with(kLogsFolder)) {
    wanted.outsiders.push_back(kResultsFolder);
  }
  shipment[target].push_back(std::move(wanted));
}

Shipment Holdings::to_restore(const Team& team, const CheckpointManifest& manifest, const engine::Plan& plan) const {
  std::map<engine::PackId, Hosts> readers = readers_of_packs(manifest, plan);
  std::map<std::string, Hosts> network_readers;
  const engine::PieceFinder finder(manifest.labels);
  const std::string folder = manifest.id.folder() + "/";
  for (const engine::WorkerSummary& worker : plan.workers) {
    for (const uint32_t piece : finder.pieces_for(worker.territory)) {
      network_readers[folder + engine::network_piece_name(piece)].insert(worker.host);
    }
  }
  Shipment shipment;
  for (const StoredFile& piece : manifest.pieces) {
    const auto pack = engine::pack_at(piece.name);
    for (const HostId target : pack ? readers[*pack] : network_readers[piece.name]) {
      add_to(shipment, team, target, piece);
    }
  }
  return shipment;
}

}  // namespace simclock::cluster

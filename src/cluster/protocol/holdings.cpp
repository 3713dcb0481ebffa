#include "cluster/protocol/holdings.h"

#include <algorithm>
#include <utility>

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
  for (const auto& [name, length] : inventory) {
    claim(host, StoredFile{name, length});
  }
}

void Holdings::claim(HostId host, const StoredFile& file) {
  if (uint64_t& length = lengths_[file.name][host]; file.length > length) {
    bytes_[host] += file.length - std::exchange(length, file.length);
  }
}

void Holdings::claim(const Shipment& shipment) {
  for (const auto& [host, files] : shipment) {
    for (const Wanted& wanted : files) {
      claim(host, wanted.file);
    }
  }
}

void Holdings::forget(HostId host) {
  if (bytes_.erase(host) > 0) {
    for (auto& [name, lengths] : lengths_) {
      lengths.erase(host);
    }
  }
}

void Holdings::forget(HostId host, const std::string& name) {
  if (const auto held = lengths_[name].extract(host)) {
    bytes_[host] -= held.mapped();
  }
}

void Holdings::forget(const Shipment& shipment) {
  for (const auto& [host, files] : shipment) {
    for (const Wanted& wanted : files) {
      forget(host, wanted.file.name);
    }
  }
}

void Holdings::forget_all_but(const std::vector<StoredFile>& files) {
  Holdings before = std::exchange(*this, {});
  for (const StoredFile& file : files) {
    for (const auto& [host, length] : before.lengths_[file.name]) {
      claim(host, StoredFile{file.name, length});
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

uint64_t Holdings::bytes_on(HostId host) const { return bytes_.contains(host) ? bytes_.at(host) : 0; }

std::optional<std::string> Holdings::first_unclaimed(const History& history) const {
  for (const StoredFile& file : history.files()) {
    if (holders(file).empty()) {
      return file.name;
    }
  }
  return std::nullopt;
}

// Guests that share a pack count for equal parts of it.
BulkByGuest Holdings::bulk_in(const CheckpointManifest& manifest) const {
  BulkByGuest bulk;
  for (const auto& [guest, bytes] : manifest.image_bytes) {
    bulk[guest].image_bytes = bytes;
  }
  std::map<engine::PackId, std::vector<engine::Bulk*>> users;
  for (const auto& [guest, packs] : manifest.packs) {
    for (const engine::PackId pack : packs) {
      users[pack].push_back(&bulk[guest]);
    }
  }
  for (const StoredFile& piece : manifest.pieces) {
    if (const auto pack = engine::pack_at(piece.name)) {
      const std::vector<HostId> hosts = holders(piece);
      const std::vector<engine::Bulk*>& guests = users[*pack];
      for (engine::Bulk* guest : guests) {
        const uint64_t part = piece.length / guests.size();
        guest->stored_bytes += part;
        std::ranges::for_each(hosts, [&](HostId host) { guest->stored_on[host] += part; });
      }
    }
  }
  return bulk;
}

void Holdings::add_to(Shipment& shipment, const Team& team, HostId target, const StoredFile& file, WallTime now) const {
  Wanted wanted{file, holders(file)};
  std::erase(wanted.sources, target);
  // Each holder serves a part of the files.
  if (!wanted.sources.empty()) {
    std::rotate(wanted.sources.begin(), wanted.sources.begin() + file.checksum % wanted.sources.size(),
                wanted.sources.end());
  }
  std::stable_partition(wanted.sources.begin(), wanted.sources.end(),
                        [&](HostId source) { return !team.roster.is_cut(target, source, now); });
  shipment[target].push_back(std::move(wanted));
}

Shipment Holdings::to_restore(const Team& team, const CheckpointManifest& manifest, const engine::Plan& plan,
                              WallTime now) const {
  std::map<engine::PackId, Hosts> readers = readers_of_packs(manifest, plan);
  Shipment shipment;
  for (const StoredFile& piece : manifest.pieces) {
    const auto pack = engine::pack_at(piece.name);
    for (const HostId target : pack ? readers[*pack] : team.runners) {
      add_to(shipment, team, target, piece, now);
    }
  }
  return shipment;
}

}  // namespace simclock::cluster

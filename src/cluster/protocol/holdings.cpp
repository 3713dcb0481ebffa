#include "cluster/protocol/holdings.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

void add_to(Shipment& shipment, const Team& team, HostId target, Wanted wanted, WallTime now) {
  std::erase(wanted.sources, target);
  std::stable_partition(wanted.sources.begin(), wanted.sources.end(),
                        [&](HostId source) { return !team.roster.is_cut(target, source, now); });
  shipment[target].push_back(std::move(wanted));
}

}  // namespace

std::vector<HostId> Holdings::holders(const StoredFile& file) const {
  std::vector<HostId> found;
  for (const auto& [host, inventory] : inventories_) {
    if (const auto held = inventory.find(file.name); held != inventory.end() && held->second >= file.length) {
      found.push_back(host);
    }
  }
  return found;
}

std::optional<std::string> Holdings::first_unclaimed(const History& history) const {
  for (const StoredFile& file : history.files()) {
    if (holders(file).empty()) {
      return file.name;
    }
  }
  return std::nullopt;
}

Shipment Holdings::to_restore(const Team& team, const CheckpointManifest& manifest, const engine::Plan& plan,
                              WallTime now) const {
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
  Shipment shipment;
  for (const StoredFile& piece : manifest.pieces) {
    const Wanted wanted{piece, holders(piece)};
    const auto pack = engine::pack_at(piece.name);
    for (const HostId target : pack ? readers[*pack] : team.runners) {
      add_to(shipment, team, target, wanted, now);
    }
  }
  return shipment;
}

Shipment Holdings::to_keep(const Team& team, const History& history, WallTime now) const {
  Shipment shipment;
  for (const StoredFile& file : history.files()) {
    const Wanted wanted{file, holders(file)};
    std::vector<HostId> keepers = wanted.sources;
    std::erase_if(keepers, [&](HostId host) { return !team.members.contains(host); });
    const HostId first = keepers.empty() ? *team.members.begin() : keepers.front();
    const HostId second =
        team.roster.partner_of(first, keepers.size() > 1 ? Hosts(keepers.begin(), keepers.end()) : team.members);
    for (const HostId keeper : Hosts{first, second}) {
      add_to(shipment, team, keeper, wanted, now);
    }
  }
  return shipment;
}

}  // namespace simclock::cluster

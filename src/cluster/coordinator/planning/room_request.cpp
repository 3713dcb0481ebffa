#include "cluster/coordinator/planning/room_request.h"

#include <algorithm>
#include <limits>

#include "base/disk_reserve.h"
#include "engine/images/pack.h"
#include "engine/plan/room.h"

namespace simclock::cluster {
namespace {

// A memory or a disk, which several hosts may share and have measured at different times.
class Pool {
 public:
  void add(uint64_t free, uint64_t to_be_freed) {
    least_free_ = std::min(least_free_, free);
    to_be_freed_ += to_be_freed;
    seen_by_one_ = std::max(seen_by_one_, free + to_be_freed);
  }
  void has_had(uint64_t free) { seen_by_one_ = std::max(seen_by_one_, free); }
  // Never 0, which would mean that it is not known.
  [[nodiscard]] uint64_t room() const { return std::max({least_free_ + to_be_freed_, seen_by_one_, uint64_t{1}}); }

 private:
  uint64_t least_free_ = std::numeric_limits<uint64_t>::max();
  uint64_t to_be_freed_ = 0;
  uint64_t seen_by_one_ = 0;
};

void describe_hosts(engine::PlanRequest& request, const Hosts& members, const StockBook& stocks, bool restores,
                    PresentGuests present) {
  std::map<uint32_t, Pool> memories;
  std::map<uint32_t, Pool> disks;
  std::map<uint64_t, HostId> first_on_disk;
  const bool go = present == PresentGuests::kGo;
  for (const HostId host : members) {
    engine::HostOffer& offer = request.hosts.at(host);
    const Stock* stock = stocks.of(host);
    offer.disk = stock == nullptr ? host : first_on_disk.emplace(stock->disk, host).first->second;
    if (stock != nullptr) {
      // A run that goes on from time 0 keeps no checkpoint.
      const uint64_t freed =
          stock->passing_bytes + bytes_of_final_files(*stock) + (restores ? 0 : bytes_of_checkpoints(*stock));
      memories[offer.machine].add(stock->memory_free_bytes, go ? stock->memory_held_bytes : 0);
      memories[offer.machine].has_had(go ? stock->memory_before_bytes : 0);
      disks[offer.disk].add(stock->disk_free_bytes, go ? freed : 0);
      offer.disk_size_bytes = stock->disk_size_bytes;
    }
  }
  for (const HostId host : members) {
    if (engine::HostOffer& offer = request.hosts[host]; stocks.of(host) != nullptr) {
      offer.memory_bytes = memories[offer.machine].room();
      offer.disk_bytes = disks[offer.disk].room();
    }
  }
}

void describe_packs(engine::PlanRequest& request, const Hosts& members, const StockBook& stocks,
                    const CheckpointManifest& manifest, size_t guests) {
  std::map<engine::PackId, uint32_t> positions;
  for (const StoredFile& piece : manifest.pieces) {
    if (const auto pack = engine::pack_at(piece.name)) {
      positions[*pack] = request.packs.size();
      std::set<uint32_t>& holders = request.packs.emplace_back(engine::StoredPack{piece.length}).holders;
      std::ranges::copy_if(members, std::inserter(holders, holders.end()), [&](HostId host) {
        return stocks.of(host) != nullptr && stocks.of(host)->inventory.contains(piece.name);
      });
    }
  }
  for (const auto& [guest, packs] : manifest.packs) {
    request.guest_packs.resize(guests);
    for (const engine::PackId pack : packs) {
      request.guest_packs.at(guest).push_back(positions.at(pack));
    }
  }
}

// All the final files of a host go to one partner, so the largest disk is worth no more than the next. That is left
// aside if the files could not have two copies even so, since the run may then do without the small disks.
void leave_room_for_copies(engine::PlanRequest& request, const Hosts& members) {
  if (members.size() < 2 || request.guest_sizes.empty()) {
    return;
  }
  std::vector<HostId> by_room(members.begin(), members.end());
  std::ranges::sort(by_room, std::greater{}, [&](HostId host) { return request.hosts[host].disk_bytes; });
  const uint64_t next = request.hosts[by_room[1]].disk_bytes;
  const auto usable = [next](uint64_t bytes) {
    return std::max(std::min(bytes, next), kLastDiskReserve) - kLastDiskReserve;
  };
  uint64_t room = 0;
  for (const HostId host : members) {
    room += usable(request.hosts[host].disk_bytes);
  }
  uint64_t files = 0;
  uint64_t largest = 0;
  for (const engine::GuestSize& size : request.guest_sizes) {
    files += size.file_bytes;
    largest = std::max(largest, size.file_bytes);
  }
  if (2 * files <= room && largest < usable(next)) {
    request.hosts[by_room[0]].disk_bytes = next;
  }
}

}  // namespace

void describe_room(engine::PlanRequest& request, const Hosts& members, const StockBook& stocks,
                   const CheckpointManifest& manifest, size_t guests, PresentGuests present) {
  describe_hosts(request, members, stocks, !manifest.pieces.empty(), present);
  describe_packs(request, members, stocks, manifest, guests);
  for (const auto& [guest, size] : stocks.sizes()) {
    request.guest_sizes.resize(guests);
    request.guest_sizes.at(guest) = size;
    request.guest_bytes_in_packs.resize(guests);
    request.guest_bytes_in_packs.at(guest) = manifest.bytes_in_packs(guest, size);
    request.guests_bytes += static_cast<uint64_t>(size.memory_bytes / engine::kComfortableFill);
  }
  if (stocks.has_refused_final_files()) {
    leave_room_for_copies(request, members);
  }
  // Guests that have outgrown one plan may well be growing still.
  request.most_fill = stocks.has_run_short() ? engine::kComfortableFill : engine::kFullHost;
}

}  // namespace simclock::cluster

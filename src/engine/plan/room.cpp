#include "engine/plan/room.h"

#include <algorithm>

#include "base/disk_reserve.h"

namespace simclock::engine {
namespace {

double share_of(uint64_t bytes, uint64_t room) { return room == 0 ? 0 : static_cast<double>(bytes) / room; }

}  // namespace

Room::Room(const PlanRequest& request) : request_(request), fetched_(request.hosts.size()) {
  for (const StoredPack& pack : request.packs) {
    for (const uint32_t host : pack.holders) {
      disks_[request.hosts.at(host).disk].packs_there += pack.bytes;
    }
  }
}

Room::Room(const PlanRequest& request, const std::vector<WorkerSummary>& workers) : Room(request) {
  for (const WorkerSummary& worker : workers) {
    seat(worker.host, party_of(worker.guests));
  }
}

Room::Party Room::party_of(std::span<const GuestId> guests) const {
  Party party;
  std::set<uint32_t> packs;
  for (const GuestId guest : guests) {
    party.size += guest < request_.guest_sizes.size() ? request_.guest_sizes[guest] : GuestSize{};
    party.bytes_in_packs += guest < request_.guest_bytes_in_packs.size() ? request_.guest_bytes_in_packs[guest] : 0;
    if (guest < request_.guest_packs.size()) {
      packs.insert(request_.guest_packs[guest].begin(), request_.guest_packs[guest].end());
    }
  }
  party.packs.assign(packs.begin(), packs.end());
  return party;
}

uint64_t Room::bytes_to_fetch(uint32_t host, const Party& party) const {
  uint64_t bytes = 0;
  for (const uint32_t pack : party.packs) {
    const StoredPack& stored = request_.packs[pack];
    bytes += stored.holders.contains(host) || fetched_[host].contains(pack) ? 0 : stored.bytes;
  }
  return bytes;
}

Room::DiskUse Room::use_of(uint32_t disk) const {
  const auto used = disks_.find(disk);
  return used == disks_.end() ? DiskUse{} : used->second;
}

double Room::fill_with(uint32_t host, const Party& party) const {
  const HostOffer& offer = request_.hosts[host];
  const auto held = memory_.find(offer.machine);
  const DiskUse use = use_of(offer.disk);
  const uint64_t files = use.guests.file_bytes + party.size.file_bytes;
  const uint64_t on_disk = files - use.bytes_in_packs - party.bytes_in_packs + use.fetched +
                           bytes_to_fetch(host, party) + kept_from(RoomFor::kRecovery, offer.disk_size_bytes, files);
  return std::max(share_of((held == memory_.end() ? 0 : held->second) + party.size.memory_bytes, offer.memory_bytes),
                  share_of(on_disk, offer.disk_bytes));
}

double Room::checkpoint_fill_with(uint32_t host, const Party& party) const {
  const HostOffer& offer = request_.hosts[host];
  DiskUse use = use_of(offer.disk);
  const GuestSize& guests = use.guests += party.size;
  // The live files, as much again for another host's copies or for what is rewritten, and a checkpoint of the memory.
  const uint64_t needed = 2 * guests.file_bytes + guests.memory_bytes +
                          kept_from(RoomFor::kSpare, offer.disk_size_bytes, guests.file_bytes);
  return offer.disk_bytes == 0 ? 0 : share_of(needed, offer.disk_bytes + use.packs_there);
}

void Room::seat(uint32_t host, const Party& party) {
  const HostOffer& offer = request_.hosts[host];
  fill_ = std::max(fill_, fill_with(host, party));
  checkpoint_fill_ = std::max(checkpoint_fill_, checkpoint_fill_with(host, party));
  memory_[offer.machine] += party.size.memory_bytes;
  disks_[offer.disk].guests += party.size;
  disks_[offer.disk].bytes_in_packs += party.bytes_in_packs;
  disks_[offer.disk].fetched += bytes_to_fetch(host, party);
  fetched_[host].insert(party.packs.begin(), party.packs.end());
}

bool Room::has_room_for_two_copies() const {
  GuestSize all;
  std::ranges::for_each(request_.guest_sizes, [&](const GuestSize& size) { all += size; });
  const uint64_t one_copy = all.memory_bytes + all.file_bytes;
  uint64_t room = 0;
  for (const HostOffer& offer : request_.hosts) {
    const uint64_t its = offer.disk_bytes + use_of(offer.disk).packs_there;
    room += offer.disk_bytes == 0 ? 0 : std::min(its - std::min(its, kDiskReserve), one_copy);
  }
  return room >= 2 * one_copy;
}

// It stays small, since parting guests that belong together can slow a run a thousand times.
double Room::surcharge() const {
  const double fill = std::max(fill_, checkpoint_fill_);
  return (1 - kComfortableFill) / (1 - std::clamp(fill, kComfortableFill, kFullHost));
}

}  // namespace simclock::engine

#include "network/partitions.h"

#include <algorithm>

namespace simclock::network {
namespace {

bool applies_to(const scenario::Partition& partition, std::optional<PacketPorts> ports) {
  return partition.ports.empty() || (ports && std::ranges::any_of(partition.ports, [&](scenario::PortRange range) {
                                       return range.has(ports->source) || range.has(ports->destination);
                                     }));
}

}  // namespace

PartitionSides::PartitionSides(const scenario::Scenario& scenario)
    : container_networks(scenario.network.container_networks), end(kStart + scenario.duration) {
  if (!scenario.network.partitions.empty()) {
    by_guest.resize(scenario.guests.size());
  }
  for (const auto& partition : scenario.network.partitions) {
    for (const auto& [pick, side] : partition.picked) {
      for (const GuestId guest : scenario.watches[scenario.picks[pick].watch].among) {
        by_guest[guest].push_back({&partition, side, pick});
      }
    }
    for (uint32_t side = 0; side < partition.sides.size(); ++side) {
      for (const GuestId guest : partition.sides[side]) {
        by_guest[guest].push_back({&partition, side, scenario::kNoPick});
      }
    }
  }
}

std::vector<bool> guests_of_open_partitions(const scenario::Scenario& scenario) {
  std::vector<bool> guests(scenario.guests.size());
  const auto add = [&](const std::vector<GuestId>& more) {
    std::ranges::for_each(more, [&](GuestId guest) { guests[guest] = true; });
  };
  for (const scenario::Partition& partition : scenario.network.partitions) {
    if (partition.cued || !partition.picked.empty()) {
      std::ranges::for_each(partition.sides, add);
    }
    for (const auto& [pick, side] : partition.picked) {
      add(scenario.watches[scenario.picks[pick].watch].among);
    }
  }
  return guests;
}

std::pair<Instant, Instant> Partitions::span_of(const scenario::Partition& partition) const {
  if (!partition.cued) {
    return {partition.from, partition.until};
  }
  const Instant from = decisions_.instant_of(partition.from, partition.cued);
  return {from, from + std::min(partition.length, kNever - from)};
}

std::optional<uint32_t> Partitions::side_of(GuestId guest, const scenario::Partition& partition) const {
  if (!partition.picked.empty() && decisions_.is_called_off(partition.picked.front().first)) {
    return std::nullopt;
  }
  for (const Membership& each : by_guest_[guest]) {
    if (each.partition == &partition && (each.pick == scenario::kNoPick || decisions_.guest_of(each.pick) == guest)) {
      return each.side;
    }
  }
  return std::nullopt;
}

bool Partitions::separate(GuestId source, GuestId destination, std::optional<PacketPorts> ports, Instant at) const {
  if (!container_networks_.empty() &&
      scenario::are_apart(container_networks_[source], container_networks_[destination])) {
    return true;
  }
  if (by_guest_.empty() || at >= end_) {
    return false;
  }
  return std::ranges::any_of(by_guest_[source], [&](const Membership& membership) {
    const scenario::Partition& partition = *membership.partition;
    // A pick may not be asked about early, and the asker has waited only for the partitions that both may be in.
    if (const auto [from, until] = span_of(partition);
        at < from || at >= until || !applies_to(partition, ports) ||
        std::ranges::count(by_guest_[destination], &partition, &Membership::partition) == 0) {
      return false;
    }
    const auto from = side_of(source, partition);
    const auto to = side_of(destination, partition);
    return from && to && (partition.one_way ? *from < *to : *from != *to);
  });
}

}  // namespace simclock::network

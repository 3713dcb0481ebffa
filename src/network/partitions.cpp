#include "network/partitions.h"

#include <algorithm>

namespace simclock::network {

PartitionSides::PartitionSides(const scenario::Scenario& scenario) {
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

std::pair<Instant, Instant> Partitions::span_of(const scenario::Partition& partition) const {
  if (!partition.cued) {
    return {partition.from, partition.until};
  }
  const Instant from = decisions_.instant_of(partition.from, partition.cued);
  return {from, from + std::min(partition.length, kNever - from)};
}

std::optional<uint32_t> Partitions::side_of(GuestId guest, const scenario::Partition& partition) const {
  for (const Membership& each : by_guest_[guest]) {
    if (each.partition == &partition && (each.pick == scenario::kNoPick || decisions_.guest_of(each.pick) == guest)) {
      return each.side;
    }
  }
  return std::nullopt;
}

bool Partitions::separate(GuestId source, GuestId destination, Instant sent) const {
  if (by_guest_.empty()) {
    return false;
  }
  return std::ranges::any_of(by_guest_[source], [&](const Membership& membership) {
    const scenario::Partition& partition = *membership.partition;
    if (const auto [from, until] = span_of(partition); sent < from || sent >= until) {
      return false;
    }
    const auto from = side_of(source, partition);
    const auto to = side_of(destination, partition);
    return from && to && (partition.one_way ? *from < *to : *from != *to);
  });
}

}  // namespace simclock::network

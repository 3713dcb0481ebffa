#include "network/partitions.h"

#include <algorithm>

namespace simclock::network {
namespace {

auto place_of(const scenario::Partition* partition) { return std::pair(partition->from, partition); }
constexpr auto kPlaceOfMembership = [](const auto& membership) { return place_of(membership.partition); };

}  // namespace

Partitions::Partitions(const scenario::Scenario& scenario, const events::Picks& picks) : picks_(picks) {
  if (!scenario.network.partitions.empty()) {
    by_guest_.resize(scenario.guests.size());
  }
  for (const auto& partition : scenario.network.partitions) {
    for (const auto& [pick, side] : partition.picked) {
      for (const GuestId guest : scenario.watches[scenario.picks[pick].watch].among) {
        by_guest_[guest].push_back({&partition, side, pick});
      }
    }
    for (uint32_t side = 0; side < partition.sides.size(); ++side) {
      for (const GuestId guest : partition.sides[side]) {
        by_guest_[guest].push_back({&partition, side, scenario::kNoPick});
      }
    }
  }
  for (std::vector<Membership>& memberships : by_guest_) {
    std::ranges::stable_sort(memberships, {}, kPlaceOfMembership);
    for (Instant healed_by = kStart; Membership & each : memberships) {
      each.all_healed_by = healed_by = std::max(healed_by, each.partition->until);
    }
  }
}

std::optional<uint32_t> Partitions::side_of(GuestId guest, const scenario::Partition& partition) const {
  const std::vector<Membership>& all = by_guest_[guest];
  for (auto each = std::ranges::lower_bound(all, place_of(&partition), {}, kPlaceOfMembership);
       each != all.end() && each->partition == &partition; ++each) {
    if (each->pick == scenario::kNoPick || picks_.guest_of(each->pick) == guest) {
      return each->side;
    }
  }
  return std::nullopt;
}

bool Partitions::separate(GuestId source, GuestId destination, Instant sent) const {
  if (by_guest_.empty()) {
    return false;
  }
  const std::vector<Membership>& all = by_guest_[source];
  const auto first = std::ranges::upper_bound(all, sent, {}, &Membership::all_healed_by);
  const auto end =
      std::partition_point(first, all.end(), [&](const auto& each) { return each.partition->from <= sent; });
  return std::any_of(first, end, [&](const Membership& membership) {
    const scenario::Partition& partition = *membership.partition;
    if (sent >= partition.until) {
      return false;
    }
    const auto from = side_of(source, partition);
    const auto to = side_of(destination, partition);
    return from && to && (partition.one_way ? *from < *to : *from != *to);
  });
}

}  // namespace simclock::network

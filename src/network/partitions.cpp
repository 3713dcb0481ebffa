#include "network/partitions.h"

#include <algorithm>

namespace simclock::network {

Partitions::Partitions(const scenario::Scenario& scenario) {
  if (!scenario.network.partitions.empty()) {
    by_guest_.resize(scenario.guests.size());
  }
  for (const auto& partition : scenario.network.partitions) {
    for (uint32_t side = 0; side < partition.sides.size(); ++side) {
      for (const GuestId guest : partition.sides[side]) {
        by_guest_[guest].push_back({&partition, side});
      }
    }
  }
}

bool Partitions::separate(GuestId source, GuestId destination, Instant sent) const {
  if (by_guest_.empty()) {
    return false;
  }
  return std::ranges::any_of(by_guest_[source], [&](const Membership& from) {
    return sent >= from.partition->from && sent < from.partition->until &&
           std::ranges::any_of(by_guest_[destination], [&](const Membership& to) {
             return to.partition == from.partition &&
                    (from.partition->one_way ? from.side < to.side : from.side != to.side);
           });
  });
}

}  // namespace simclock::network

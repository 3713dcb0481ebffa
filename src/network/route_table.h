#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/fields.h"
#include "base/hash.h"
#include "network/guest_order.h"
#include "network/port_id.h"

namespace simclock::network {

// Least-latency routes for one state of the links. A router has an entry for each stretch of destinations that it
// treats alike, and only for destinations that some guest's packets cross it to reach.
class RouteTable {
 public:
  // Holds from `first` up to the next entry's. A router's last entry has no ports.
  struct Entry {
    Rank first = 0;
    uint32_t first_port = 0;
    uint32_t port_count = 0;
    SIMCLOCK_FIELDS(first, first_port, port_count)
  };

  RouteTable() = default;
  // One latency for each link; kForever if it is down.
  RouteTable(const scenario::Scenario& scenario, const GuestOrder& order, const std::vector<Duration>& latencies);

  [[nodiscard]] std::span<const Entry> entries(scenario::RouterId router) const {
    return {entries_.data() + first_entry_[router], entries_.data() + first_entry_[router + 1]};
  }
  [[nodiscard]] std::span<const PortId> ports(const Entry& entry) const {
    return {ports_.data() + entry.first_port, entry.port_count};
  }

  // The equal choices; none if there is no route.
  [[nodiscard]] std::span<const PortId> choices(scenario::RouterId router, Rank destination) const {
    const auto all = entries(router);
    const auto after = std::ranges::upper_bound(all, destination, {}, &Entry::first);
    return after == all.begin() ? std::span<const PortId>{} : ports(after[-1]);
  }

  // There must be a route. Each router mixes the flow's hash anew, or every tier would make the same choice.
  [[nodiscard]] PortId next_port(scenario::RouterId router, Rank destination, uint32_t flow) const {
    const auto equal = choices(router, destination);
    return equal.size() == 1 ? equal[0] : equal[(mix64(uint64_t{router} << 32 | flow) >> 32) * equal.size() >> 32];
  }

  SIMCLOCK_FIELDS(first_entry_, entries_, ports_)

 private:
  std::vector<uint32_t> first_entry_;
  std::vector<Entry> entries_;
  std::vector<PortId> ports_;
};

}  // namespace simclock::network

#pragma once

#include <map>
#include <vector>

#include "network/route_table.h"

namespace simclock::network {

// The routes in force at every instant of a run.
class Routes {
 public:
  // The table with every link up. A packet that has no route follows it, dropped, to be recorded at its destination.
  static constexpr uint32_t kAllLinksUp = 0;

  Routes() = default;
  Routes(const scenario::Scenario& scenario, const GuestOrder& order);

  [[nodiscard]] const std::vector<RouteTable>& tables() const { return tables_; }
  [[nodiscard]] uint32_t table_at(Instant sent) const { return std::prev(in_force_from_.upper_bound(sent))->second; }

  SIMCLOCK_FIELDS(tables_, in_force_from_)

 private:
  std::vector<RouteTable> tables_;
  std::map<Instant, uint32_t> in_force_from_;
};

// Keeps the packets of one connection on one path. Fragments carry no ports, so they go by address alone.
uint32_t flow_hash(ByteView packet, uint64_t seed);

}  // namespace simclock::network

#pragma once

#include <string>
#include <vector>

#include "base/fields.h"
#include "network/route_table.h"

namespace simclock::network {

// Routes as they are sent to workers. A router's versions mostly repeat each other, so they are compressed, a few
// routers at a time, and a worker unpacks only those that its ports lead to.
//
// Each entry also covers the destinations next to it that no packet will ask for, and there are no closing ones. What
// is left tells a packet its way, but no longer which packets can come.
class PackedRoutes {
 public:
  PackedRoutes() = default;
  explicit PackedRoutes(const RouteTable& routes);

  // `wanted` is by router. The others have no versions.
  [[nodiscard]] RouteTable unpack(const std::vector<bool>& wanted) const;

  SIMCLOCK_FIELDS(parcels_, sets_)

 private:
  std::vector<std::string> parcels_;
  ChoiceSets sets_;
};

}  // namespace simclock::network

#pragma once

#include <span>
#include <vector>

#include "engine/planner.h"

namespace simclock::engine {

// Which hosts are near each other. Each has timed only the next in the list, and the last the first. So a site is a
// stretch of that ring, between two round trips that are far longer than is typical.
class HostSites {
 public:
  explicit HostSites(const PlanRequest& request);

  // Less than the number of hosts.
  [[nodiscard]] uint32_t site_of(uint32_t host) const { return sites_[host]; }
  [[nodiscard]] Duration round_trip_among(std::span<const uint32_t> hosts) const;

 private:
  Duration within_a_site_;
  Duration between_sites_{};
  std::vector<uint32_t> sites_;  // By host.
};

}  // namespace simclock::engine

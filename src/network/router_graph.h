#pragma once

#include <span>
#include <vector>

#include "network/port_id.h"

namespace simclock::network {

// The routers and the links that are up, for finding least-latency paths.
class RouterGraph {
 public:
  struct Edge {
    Duration cost;
    scenario::RouterId to;
    PortId port;
  };
  struct Origin {
    scenario::RouterId router;
    Duration head_start;
  };
  struct Reach {
    Duration distance = kForever;
    uint32_t origin = 0;  // The nearest.
  };

  // One latency for each link; kForever leaves the link out.
  RouterGraph(const scenario::Network& network, const std::vector<Duration>& latencies);

  [[nodiscard]] size_t size() const { return first_edge_.size() - 1; }
  [[nodiscard]] std::span<const Edge> edges(scenario::RouterId router) const {
    return {edges_.data() + first_edge_[router], edges_.data() + first_edge_[router + 1]};
  }
  [[nodiscard]] std::vector<Reach> reach_from(std::span<const Origin> origins) const;

 private:
  std::vector<uint32_t> first_edge_;
  std::vector<Edge> edges_;
};

// Each link's latency at the start, whether it is up or not.
std::vector<Duration> initial_latencies(const scenario::Network& network);

}  // namespace simclock::network

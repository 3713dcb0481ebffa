#pragma once

#include <span>
#include <vector>

#include "network/port_id.h"

namespace simclock::network {

// Routers and links, for finding least-latency paths. Link n has ports 2n and 2n+1, as in the whole network.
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

  RouterGraph(size_t routers, std::span<const scenario::Link> links, std::span<const Duration> latencies);

  [[nodiscard]] size_t size() const { return first_edge_.size() - 1; }
  // In port order.
  [[nodiscard]] std::span<const Edge> edges(scenario::RouterId router) const {
    return {edges_.data() + first_edge_[router], edges_.data() + first_edge_[router + 1]};
  }
  [[nodiscard]] const Edge& edge(PortId port) const { return edges_[edge_of_[port]]; }
  [[nodiscard]] std::vector<Reach> reach_from(std::span<const Origin> origins) const;

  void set_latency(scenario::LinkId link, Duration latency);

 private:
  std::vector<uint32_t> first_edge_;
  std::vector<Edge> edges_;
  std::vector<uint32_t> edge_of_;  // By port.
};

// Each link's latency at the start as routes count it, whether it is up or not.
std::vector<Duration> initial_latencies(const scenario::Network& network);

}  // namespace simclock::network

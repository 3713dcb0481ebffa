#include "network/router_graph.h"

#include <numeric>

#include "network/frontier.h"

namespace simclock::network {

RouterGraph::RouterGraph(size_t routers, std::span<const scenario::Link> links, std::span<const Duration> latencies)
    : first_edge_(routers + 1), edges_(2 * links.size()), edge_of_(2 * links.size()) {
  for (const auto& link : links) {
    ++first_edge_[link.a + 1];
    ++first_edge_[link.b + 1];
  }
  std::partial_sum(first_edge_.begin(), first_edge_.end(), first_edge_.begin());
  auto next = first_edge_;
  const auto add = [&](PortId port, scenario::RouterId from, scenario::RouterId to) {
    edge_of_[port] = next[from]++;
    edges_[edge_of_[port]] = {.to = to, .port = port};
  };
  for (scenario::LinkId id = 0; id < links.size(); ++id) {
    add(2 * id, links[id].a, links[id].b);
    add(2 * id + 1, links[id].b, links[id].a);
    set_latency(id, latencies[id]);
  }
}

void RouterGraph::set_latency(scenario::LinkId link, Duration latency) {
  // A link that cost nothing could be on an equal path in both directions, and packets would circle.
  for (const PortId port : {2 * link, 2 * link + 1}) {
    edges_[edge_of_[port]].cost = std::max(latency, 1ns);
  }
}

std::vector<RouterGraph::Reach> RouterGraph::reach_from(std::span<const Origin> origins) const {
  std::vector<Reach> reach(size());
  Frontier frontier;
  const auto offer = [&](scenario::RouterId router, Duration distance, uint32_t origin) {
    if (distance < reach[router].distance) {
      reach[router] = {distance, origin};
      frontier.push({distance, router});
    }
  };
  for (uint32_t origin = 0; origin < origins.size(); ++origin) {
    offer(origins[origin].router, origins[origin].head_start, origin);
  }
  while (!frontier.empty()) {
    const auto [distance, router] = frontier.pop();
    if (distance == reach[router].distance) {
      for (const Edge& edge : edges(router)) {
        offer(edge.to, distance + edge.cost, reach[router].origin);
      }
    }
  }
  return reach;
}

std::vector<Duration> initial_latencies(const scenario::Network& network) {
  std::vector<Duration> latencies;
  latencies.reserve(network.links.size());
  for (const auto& link : network.links) {
    latencies.push_back(network.specs[link.spec].route_cost());
  }
  return latencies;
}

}  // namespace simclock::network

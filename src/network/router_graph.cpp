#include "network/router_graph.h"

#include <numeric>
#include <queue>

namespace simclock::network {

RouterGraph::RouterGraph(const scenario::Network& network, const std::vector<Duration>& latencies)
    : first_edge_(network.routers.size() + 1) {
  for (size_t id = 0; id < network.links.size(); ++id) {
    if (latencies[id] != kForever) {
      ++first_edge_[network.links[id].a + 1];
      ++first_edge_[network.links[id].b + 1];
    }
  }
  std::partial_sum(first_edge_.begin(), first_edge_.end(), first_edge_.begin());
  edges_.resize(first_edge_.back());
  auto next = first_edge_;
  for (PortId id = 0; id < network.links.size(); ++id) {
    if (latencies[id] != kForever) {
      const auto& link = network.links[id];
      // A link that cost nothing could be on an equal path in both directions, and packets would circle.
      const Duration cost = std::max(latencies[id], 1ns);
      edges_[next[link.a]++] = {cost, link.b, 2 * id};
      edges_[next[link.b]++] = {cost, link.a, 2 * id + 1};
    }
  }
}

std::vector<RouterGraph::Reach> RouterGraph::reach_from(std::span<const Origin> origins) const {
  std::vector<Reach> reach(size());
  using Entry = std::pair<Duration, scenario::RouterId>;
  const auto farther = [](const Entry& a, const Entry& b) { return a.first > b.first; };
  std::priority_queue<Entry, std::vector<Entry>, decltype(farther)> frontier(farther);
  const auto offer = [&](scenario::RouterId router, Duration distance, uint32_t origin) {
    if (distance < reach[router].distance) {
      reach[router] = {distance, origin};
      frontier.emplace(distance, router);
    }
  };
  for (uint32_t origin = 0; origin < origins.size(); ++origin) {
    offer(origins[origin].router, origins[origin].head_start, origin);
  }
  while (!frontier.empty()) {
    const auto [distance, router] = frontier.top();
    frontier.pop();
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
    latencies.push_back(network.specs[link.spec].latency);
  }
  return latencies;
}

}  // namespace simclock::network

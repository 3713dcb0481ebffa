#include "network/routing/contraction.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "network/frontier.h"

namespace simclock::network {
namespace {

using scenario::RouterId;
using Neighbours = std::map<RouterId, Duration>;

// Beyond this, a router's shortcuts cost a search more than the router did.
constexpr size_t kMostNeighbours = 8;

void join(Neighbours& neighbours, RouterId to, Duration cost) {
  Duration& least = neighbours.try_emplace(to, cost).first->second;
  least = std::min(least, cost);
}

void bypass(RouterId router, std::vector<Neighbours>& graph) {
  for (const auto& [from, way_in] : graph[router]) {
    graph[from].erase(router);
    for (const auto& [to, way_out] : graph[router]) {
      if (to != from) {
        join(graph[from], to, way_in + way_out);
      }
    }
  }
}

// Removes those with the fewest neighbours first, and returns them in that order. `core` loses them.
std::vector<RouterId> contract(std::vector<Neighbours>& graph, std::vector<RouterId>& core) {
  std::vector<RouterId> removed;
  for (size_t most = 2; most <= kMostNeighbours; ++most) {
    std::erase_if(core, [&](RouterId router) {
      if (graph[router].size() > most) {
        return false;
      }
      bypass(router, graph);
      removed.push_back(router);
      return true;
    });
  }
  return removed;
}

}  // namespace

Contraction::Contraction(const RouterGraph& graph) : places_(graph.size()), first_edge_{0} {
  std::vector<Neighbours> neighbours(graph.size());
  for (RouterId router = 0; router < graph.size(); ++router) {
    for (const auto& edge : graph.edges(router)) {
      join(neighbours[router], edge.to, edge.cost);
    }
    neighbours[router].erase(router);
  }
  std::vector<RouterId> routers(graph.size());
  std::iota(routers.begin(), routers.end(), 0);
  const std::vector<RouterId> removed = contract(neighbours, routers);
  core_size_ = routers.size();
  routers.insert(routers.end(), removed.rbegin(), removed.rend());
  for (Place place = 0; place < routers.size(); ++place) {
    places_[routers[place]] = place;
  }
  for (const RouterId router : routers) {
    for (const auto& [to, cost] : neighbours[router]) {
      edges_.push_back({cost, places_[to]});
    }
    first_edge_.push_back(edges_.size());
  }
}

void Contraction::search(Place target, std::vector<Duration>& by_place) const {
  Frontier frontier;
  by_place[target] = 0ns;
  frontier.push({0ns, target});
  while (!frontier.empty()) {
    const auto [distance, place] = frontier.pop();
    if (distance == by_place[place]) {
      for (const Edge& edge : edges(place)) {
        if (distance + edge.cost < by_place[edge.to]) {
          by_place[edge.to] = distance + edge.cost;
          frontier.push({distance + edge.cost, edge.to});
        }
      }
    }
  }
}

void Contraction::measure(RouterId target, std::vector<Duration>& distances) const {
  std::vector<Duration> by_place(places_.size(), kForever);
  search(places_[target], by_place);
  for (Place place = core_size_; place < by_place.size(); ++place) {
    Duration least = by_place[place];
    for (const Edge& edge : edges(place)) {
      least = std::min(least, by_place[edge.to] + edge.cost);
    }
    by_place[place] = least;
  }
  std::ranges::transform(places_, distances.begin(), [&](Place place) { return by_place[place]; });
}

}  // namespace simclock::network

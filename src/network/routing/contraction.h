#pragma once

#include <vector>

#include "network/router_graph.h"

namespace simclock::network {

// A graph from which routers with few neighbours have been taken out, and replaced by shortcuts between those
// neighbours. Only the core that is left needs a search. The rest take their distances from their neighbours in one
// pass, the last removed first (Delling and others, 2011).
class Contraction {
 public:
  explicit Contraction(const RouterGraph& graph);

  [[nodiscard]] size_t core_size() const { return core_size_; }
  // Every router's distance from `target`.
  void measure(scenario::RouterId target, std::vector<Duration>& distances) const;

 private:
  // The core's routers have the first places, and the others follow, the last removed first.
  using Place = uint32_t;
  struct Edge {
    Duration cost;
    Place to;
  };

  // To the neighbours that it had when it was removed, or has in the core.
  [[nodiscard]] std::span<const Edge> edges(Place place) const {
    return {edges_.data() + first_edge_[place], edges_.data() + first_edge_[place + 1]};
  }
  void search(Place target, std::vector<Duration>& by_place) const;

  size_t core_size_ = 0;
  std::vector<Place> places_;  // By router.
  std::vector<uint32_t> first_edge_;
  std::vector<Edge> edges_;
};

}  // namespace simclock::network

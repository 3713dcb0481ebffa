#pragma once

#include <vector>

#include "network/frontier.h"
#include "network/router_graph.h"
#include "network/routing/contraction.h"

namespace simclock::network {

// Every router's distance from a target, mended as the target moves and links change (Ramalingam and Reps, 1996). The
// cost is that of the distances which change: from one edge router of a fat tree to the next, two do.
class Distances {
 public:
  // The graph must be connected.
  explicit Distances(RouterGraph graph);

  void aim_at(scenario::RouterId target);
  // The same by a fresh search, for a graph in which nearly every distance changes. `contraction` must be of the graph
  // as it is now.
  void aim_at(scenario::RouterId target, const Contraction& contraction);
  void set_latency(scenario::LinkId link, Duration latency);

  [[nodiscard]] const RouterGraph& graph() const { return graph_; }
  // Whether an edge out of a router is on a least path to the target.
  [[nodiscard]] bool leads_on(scenario::RouterId router, const RouterGraph::Edge& edge) const {
    return distances_[edge.to] + edge.cost == distances_[router];
  }

  // Visits each router for which leads_on may have changed since the last call.
  template <class Visit>
  void take_disturbed(Visit visit) {
    for (const scenario::RouterId router : disturbed_) {
      is_disturbed_[router] = 0;
      visit(router);
    }
    disturbed_.clear();
  }

 private:
  void disturb(scenario::RouterId router);
  void offer(scenario::RouterId router, Duration distance);
  void spread_offers();
  // Finds new distances for a router that may have lost its last least path, and for those that went through it.
  void reconsider(scenario::RouterId router);
  [[nodiscard]] bool has_a_way(scenario::RouterId router) const;

  RouterGraph graph_;
  scenario::RouterId target_ = 0;
  std::vector<Duration> distances_;
  Frontier offers_;
  std::vector<scenario::RouterId> doubtful_;
  std::vector<scenario::RouterId> lost_;
  std::vector<scenario::RouterId> disturbed_;
  std::vector<uint8_t> is_disturbed_;
};

}  // namespace simclock::network

#pragma once

#include <string>

#include "scenario/scenario.h"

namespace simclock::testing {

// Builds a scenario by hand.
struct Sketch {
  scenario::Scenario scenario{.duration = 1h};

  scenario::RouterId router() {
    scenario.network.routers.push_back("r" + std::to_string(scenario.network.routers.size()));
    return scenario.network.routers.size() - 1;
  }

  scenario::LinkId link(scenario::RouterId a, scenario::RouterId b, const scenario::LinkSpec& spec = {}) {
    scenario.network.links.push_back({a, b, add_spec(spec)});
    return scenario.network.links.size() - 1;
  }

  void change(Instant at, scenario::LinkId link, const scenario::LinkSpec& spec) {
    scenario.network.changes.push_back({at, link, add_spec(spec)});
  }

  scenario::Guest& guest(scenario::RouterId router) {
    const auto id = static_cast<GuestId>(scenario.guests.size());
    scenario.guests.push_back({.name = "g" + std::to_string(id), .address = {0x0a000001 + id}, .router = router});
    return scenario.guests.back();
  }

  // Returns its edge routers. `border`, if given, is joined to every core.
  std::vector<scenario::RouterId> fat_tree(uint32_t k, std::optional<scenario::RouterId> border = {}) {
    const uint32_t half = k / 2;
    std::vector<scenario::RouterId> cores;
    for (uint32_t core = 0; core < half * half; ++core) {
      cores.push_back(router());
      if (border) {
        link(cores.back(), *border);
      }
    }
    std::vector<scenario::RouterId> edges;
    for (uint32_t pod = 0; pod < k; ++pod) {
      for (uint32_t edge = 0; edge < half; ++edge) {
        edges.push_back(router());
      }
      for (uint32_t position = 0; position < half; ++position) {
        const auto aggregation = router();
        for (uint32_t other = 0; other < half; ++other) {
          link(edges[pod * half + other], aggregation);
          link(aggregation, cores[position * half + other]);
        }
      }
    }
    return edges;
  }

  // A square of routers, each joined to its four neighbours by a link whose latency `draw` gives.
  template <class Draw>
  void mesh(uint32_t side, Draw draw) {
    for (uint32_t place = 0; place < side * side; ++place) {
      const scenario::RouterId added = router();
      if (place % side > 0) {
        link(added, added - 1, {.latency = draw()});
      }
      if (place >= side) {
        link(added, added - side, {.latency = draw()});
      }
    }
  }

 private:
  uint32_t add_spec(const scenario::LinkSpec& spec) {
    scenario.network.specs.push_back(spec);
    return scenario.network.specs.size() - 1;
  }
};

}  // namespace simclock::testing

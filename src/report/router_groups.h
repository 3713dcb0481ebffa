#pragma once

// Boils a network of any size down to few enough groups of routers to draw.

#include <cstdint>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::report {

// A run of links between two routers, through routers that only pass packets along.
struct Span {
  scenario::RouterId a = 0;
  scenario::RouterId b = 0;
  std::vector<scenario::LinkId> links;
};

struct RouterGroups {
  static constexpr uint32_t kInsideSpan = UINT32_MAX;

  std::string kind;  // What a group is: router, pod, fabric or region.
  std::vector<std::string> names;
  std::vector<uint32_t> group_of;  // By router.
  std::vector<Span> spans;         // Every link is in one, but for rings that touch nothing else.
};

// The finest of those kinds that gives a readable map.
RouterGroups group_routers(const scenario::Scenario& scenario);

}  // namespace simclock::report

#pragma once

#include <vector>

#include "engine/plan/placement.h"
#include "engine/plan/plan_layout.h"
#include "engine/plan/turn_graph.h"

namespace simclock::engine {

// All that is settled by the time that ports are placed.
struct PlanBasis {
  const scenario::Scenario& scenario;
  const TurnGraph& turns;
  const Workload& workload;
  const GuestPlacement& guests;
};

// The least shifted time that a hop takes.
inline Duration slack(const TurnGraph& turns, const std::vector<PortPlace>& ports, PortId port, PortId next) {
  return turns.least_delay(port) + ports[port].offset - ports[next].offset;
}

}  // namespace simclock::engine

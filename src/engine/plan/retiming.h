#pragma once

#include <vector>

#include "engine/plan/layout.h"
#include "engine/plan/placement.h"
#include "engine/plan/turn_graph.h"

namespace simclock::engine {

// Gives each port on a route a shard, a stage and an offset.
std::vector<PortPlace> place_ports(const scenario::Scenario& scenario, const TurnGraph& turns,
                                   const GuestPlacement& guests);

std::vector<std::vector<Lookahead>> find_lookaheads(const scenario::Scenario& scenario, const TurnGraph& turns,
                                                    const std::vector<PortPlace>& ports, size_t shard_count);

}  // namespace simclock::engine

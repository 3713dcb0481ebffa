#pragma once

#include <vector>

#include "engine/plan/layout.h"
#include "engine/plan/placement.h"
#include "engine/plan/turn_graph.h"

namespace simclock::engine {

// Gives each port on a route a shard, a stage and an offset. A path that crosses several cuts spends at most
// `first_cut` of its latency on reaching the first widely shared port.
std::vector<PortPlace> place_ports(const scenario::Scenario& scenario, const TurnGraph& turns,
                                   const GuestPlacement& guests, Duration first_cut);

std::vector<std::vector<Lookahead>> find_lookaheads(const scenario::Scenario& scenario, const TurnGraph& turns,
                                                    const std::vector<PortPlace>& ports, size_t shard_count);

}  // namespace simclock::engine

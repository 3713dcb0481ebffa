#pragma once

#include <vector>

#include "engine/plan/plan_basis.h"

namespace simclock::engine {

// Gives each port on a route a worker, a stage and an offset. A path that crosses several cuts spends at most
// `first_cut` of its latency on reaching the first widely shared port.
std::vector<PortPlace> place_ports(const PlanBasis& basis, Duration first_cut);

// Likewise, for add_copiers(). The shared ports are all the first worker's.
std::vector<PortPlace> place_ports_for_copies(const PlanBasis& basis);

Lookaheads find_lookaheads(const PlanBasis& basis, const std::vector<PortPlace>& ports);

}  // namespace simclock::engine

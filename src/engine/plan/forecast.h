#pragma once

#include <vector>

#include "engine/plan/plan_basis.h"

namespace simclock::engine {

// The load of each worker's guests, and of the ports that it has been given so far.
std::vector<double> loads_by_worker(const PlanBasis& basis, const std::vector<PortPlace>& ports);

// The slowdown of a finished plan.
double forecast(const PlanBasis& basis, const std::vector<PortPlace>& ports, const Lookaheads& lookaheads);

}  // namespace simclock::engine

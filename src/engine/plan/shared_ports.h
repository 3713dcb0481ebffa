#pragma once

#include <vector>

#include "engine/plan/plan_basis.h"

namespace simclock::engine {

// Gives each shared port a worker. Every port must have its stage and offset, and the others their workers.
void place_shared_ports(const PlanBasis& basis, std::vector<PortPlace>& ports);

}  // namespace simclock::engine

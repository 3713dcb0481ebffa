#pragma once

#include "engine/plan/plan_layout.h"
#include "engine/territory.h"

namespace simclock::engine {

// By worker.
std::vector<Territory> find_territories(const scenario::Scenario& scenario, const network::GuestOrder& order,
                                        const std::vector<PortPlace>& ports, size_t worker_count);

}  // namespace simclock::engine

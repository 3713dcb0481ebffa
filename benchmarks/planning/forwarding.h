#pragma once

#include "engine/plan/plan_layout.h"
#include "engine/planner.h"

namespace simclock::engine {

// Sends packets between random guests through every worker's forwarder, all on this thread, and prints what a packet
// costs and how evenly the workers share its hops.
void time_forwarding(const scenario::Scenario& scenario, const Plan& plan, const PlanLayout& layout);

}  // namespace simclock::engine

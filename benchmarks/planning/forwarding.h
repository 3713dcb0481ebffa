#pragma once

#include "engine/plan/layout.h"
#include "engine/planner.h"

namespace simclock::engine {

// Sends packets between random guests through every shard's forwarder, all on this thread, and prints what a packet
// costs and how evenly the shards share its hops.
void time_forwarding(const scenario::Scenario& scenario, const Plan& plan, const Layout& layout);

}  // namespace simclock::engine

#pragma once

#include "engine/worker/host_layout.h"

namespace simclock::engine {

// Sends packets between random guests through every worker's forwarder, all on this thread, and prints what a packet
// costs and how evenly the workers share its hops.
void time_forwarding(const scenario::Scenario& scenario, const Plan& plan, const HostLayout& layout);

}  // namespace simclock::engine

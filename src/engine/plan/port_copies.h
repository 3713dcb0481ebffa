#pragma once

#include <vector>

#include "engine/plan/placement.h"
#include "engine/plan/plan_layout.h"

namespace simclock::engine {

// A shared port on a third host costs a packet two flights, each with half of the lookahead. In place of that, every
// host can get one more worker, its *copier*, which has a copy of all the shared ports. Each packet then goes to the
// copier of its receiver's host, and its ghost to all the others. See journal/decisions/engine/copies-of-ports.md.

// Numbers the workers anew, and returns the copiers. The shared ports become the first one's, which records them.
std::vector<WorkerId> add_copiers(GuestPlacement& guests, std::vector<PortPlace>& ports);

// `lookaheads` were found as if the first were the only one.
void extend_to_copiers(Lookaheads& lookaheads, const GuestPlacement& guests, const std::vector<WorkerId>& copiers);

PortCopies describe_copies(const GuestPlacement& guests, const network::GuestOrder& order,
                           const std::vector<WorkerId>& copiers);

}  // namespace simclock::engine

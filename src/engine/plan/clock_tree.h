#pragma once

#include "engine/plan/placement.h"
#include "engine/plan/plan_layout.h"

namespace simclock::engine {

// Which neighbours should leave their clocks to the host tree, and how wide that should be.
ClockTree choose_clock_tree(const GuestPlacement& guests, const Lookaheads& lookaheads, Duration window);

}  // namespace simclock::engine

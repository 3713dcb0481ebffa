#pragma once

#include "engine/plan/placement.h"
#include "engine/plan/plan_layout.h"

namespace simclock::engine {

struct TreeChoice {
  ClockTree tree;
  double slowdown = 0;  // That messages add, beyond one flight for each lookahead.
};

// Leaves to the tree the pairs of hosts whose clocks are cheaper to pass that way than directly, if there are any. With
// copies of ports, that is all pairs or none.
TreeChoice choose_clock_tree(const GuestPlacement& guests, const Lookaheads& lookaheads, Duration window,
                             bool has_copies);

}  // namespace simclock::engine

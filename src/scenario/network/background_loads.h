#pragma once

#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// Background traffic from one router to another.
struct BackgroundFlow {
  struct Step {
    uint32_t port = 0;
    RouterId from = 0;
    RouterId to = 0;
    double share = 1;  // Of what reaches its router.
  };

  Instant from;
  Instant until = kNever;
  Bandwidth rate;
  std::vector<Step> steps;  // Those that lead to a router come before those that leave it.
};

// Fills in Network::background with what reaches each port, by each link. A link passes on no more than its bandwidth
// of all flows together, less its loss, as it is at the time. Both throw InputError past a limit.
void add_background_loads(std::span<const BackgroundFlow> flows, Network& network);
void check_background_size(int64_t loads);

}  // namespace simclock::scenario

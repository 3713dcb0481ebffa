#pragma once

#include <array>
#include <vector>

#include "scenario/network/topology.h"

namespace simclock::scenario {

struct LinkFault {
  Instant from;
  Instant until = kNever;
  LinkId link = 0;
  LinkPatch settings;
  std::array<bool, 2> directions{true, true};  // From the link's a to its b, and back.
};

// Fills in Network::changes. Where faults overlap, the one that started last decides each setting that it gives.
void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology);

}  // namespace simclock::scenario

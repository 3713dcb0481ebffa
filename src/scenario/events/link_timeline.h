#pragma once

#include <vector>

#include "scenario/network/topology.h"

namespace simclock::scenario {

struct LinkFault {
  Instant from;
  Instant until = kNever;
  LinkId link = 0;
  LinkPatch settings;
};

// Fills in Network::changes. Where faults overlap, the one that started last decides each setting that it gives.
void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology);

}  // namespace simclock::scenario

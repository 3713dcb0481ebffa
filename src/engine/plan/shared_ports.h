#pragma once

#include <vector>

#include "engine/plan/layout.h"
#include "engine/plan/placement.h"
#include "engine/plan/turn_graph.h"

namespace simclock::engine {

// The least shifted time that a hop takes.
inline Duration slack(const TurnGraph& turns, const std::vector<PortPlace>& ports, PortId port, PortId next) {
  return turns.least_delay(port) + ports[port].offset - ports[next].offset;
}

// Gives each shared port a shard. Every port must have its stage and offset, and the others their shards.
void place_shared_ports(const TurnGraph& turns, const GuestPlacement& guests, std::vector<PortPlace>& ports);

}  // namespace simclock::engine

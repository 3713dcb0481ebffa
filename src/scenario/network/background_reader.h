#pragma once

#include "scenario/document/field.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// `network.background`: adds its load to each port on its routes. All links and their events must have been added.
void read_background(const Field& entries, Topology& topology);

}  // namespace simclock::scenario

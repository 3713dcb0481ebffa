#pragma once

#include "scenario/document/field.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// One entry of `network.background`: adds its load to each port on its routes. All links must have been added.
void read_background(const Field& entry, Topology& topology);

}  // namespace simclock::scenario

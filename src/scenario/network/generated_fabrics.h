#pragma once

#include <string>

#include "scenario/network/topology.h"

namespace simclock::scenario {

// `k` pods of k/2 edge and k/2 aggregation routers, under (k/2)² core routers.
void add_fat_tree(Topology& topology, const std::string& name, int64_t k, const LinkSpec& link);

// Every leaf is joined to every spine.
void add_leaf_spine(Topology& topology, const std::string& name, int64_t leaves, int64_t spines, const LinkSpec& link);

}  // namespace simclock::scenario

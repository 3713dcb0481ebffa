#pragma once

#include <string_view>

#include "scenario/network/graph_file.h"

namespace simclock::scenario {

// The graph of a GML file, as its grammar has it and as NetworkX, igraph and yEd write it. Throws InputError.
Graph parse_gml(std::string_view text);

}  // namespace simclock::scenario

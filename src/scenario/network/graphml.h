#pragma once

#include <string_view>

#include "scenario/network/graph_file.h"

namespace simclock::scenario {

// Every node and edge of the document, those of nested graphs too. Throws InputError.
Graph parse_graphml(std::string_view text);

}  // namespace simclock::scenario

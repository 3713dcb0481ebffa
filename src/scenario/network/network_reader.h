#pragma once

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// Reads a scenario's `network` into `topology`. Returns the defaults for all links.
LinkPatch read_network(const Field& network, const std::filesystem::path& scenario_file, Topology& topology,
                       std::vector<std::string>& warnings);

// The two names in `between: [a, b]`.
std::pair<std::string, std::string> read_link_ends(const Field& ends);

}  // namespace simclock::scenario

#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/network/graph_file.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

struct ImportSettings {
  LinkPatch defaults;          // The network's.
  LinkPatch link;              // The fabric's own.
  std::string latency_unit;    // For latencies and jitters that are bare numbers.
  std::string bandwidth_unit;  // Likewise.
};

struct ImportReport {
  std::vector<std::string> warnings;  // What the user should know about guesses that were made.
  // The keys of the settings that no link takes from the fabric's `link`, and from the network's.
  std::set<std::string_view> before_fabrics;
  std::set<std::string_view> before_defaults;
};

// Adds a router for each node and a link for each edge.
ImportReport add_imported_fabric(Topology& topology, const std::string& name, const Graph& graph,
                                 const ImportSettings& settings);

// The edges that give a link's two directions. They are one, unless a directed edge has a reverse.
struct EdgePair {
  size_t forward;
  size_t back;
};
// A loop carries nothing, and is left out.
std::vector<EdgePair> link_edges(const Graph& graph);

// What one edge says of itself. Throws InputError.
LinkPatch read_edge(const Graph& graph, size_t edge, const ImportSettings& settings);

}  // namespace simclock::scenario

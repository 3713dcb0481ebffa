#pragma once

#include <string>
#include <vector>

#include "scenario/network/graph_file.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

struct Attachment {
  RouterId router = 0;
  LinkSpec access;  // Its bandwidth is not set.
};

// Builds routers and links that give each pair of hosts the latency and loss that Shadow gives them: those of the
// shortest path between their nodes, or with `direct` of the edge between them, or of the node's self-loop if they
// share one. Returns an attachment for each entry of `node_of_host`. Throws InputError.
std::vector<Attachment> model_shadow_graph(const Graph& graph, const std::vector<size_t>& node_of_host, bool direct,
                                           Topology& topology);

}  // namespace simclock::scenario

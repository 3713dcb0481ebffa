#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// The attributes of a graph's nodes, or of its edges, as text.
struct GraphAttributes {
  std::map<std::string, std::vector<std::string>, std::less<>> columns;  // By lower-case name.

  // The value of the first of `names` that this node or edge has; empty if none.
  [[nodiscard]] std::string_view get(size_t row, std::initializer_list<std::string_view> names) const;
  // Sets a value unless there is one: files declare a name twice, as NetworkX does for each type of its values.
  void offer(size_t row, const std::string& name, std::string value);
};

struct Graph {
  struct Edge {
    uint32_t source = 0;
    uint32_t target = 0;
    bool directed = false;
  };

  std::vector<std::string> node_ids;
  std::vector<Edge> edges;
  GraphAttributes node_attributes;
  GraphAttributes edge_attributes;
};

// GML or GraphML, with at least one node. Throws InputError.
Graph parse_graph(std::string_view text);

}  // namespace simclock::scenario

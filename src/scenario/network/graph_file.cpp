#include "scenario/network/graph_file.h"

#include <algorithm>

#include "base/error.h"
#include "scenario/document/budget.h"
#include "scenario/network/gml.h"
#include "scenario/network/graphml.h"

namespace simclock::scenario {

std::string_view GraphAttributes::get(size_t row, std::initializer_list<std::string_view> names) const {
  for (const std::string_view name : names) {
    const auto column = columns.find(name);
    if (column != columns.end() && row < column->second.size() && !column->second[row].empty()) {
      return column->second[row];
    }
  }
  return {};
}

void GraphAttributes::offer(size_t row, const std::string& name, std::string value) {
  std::vector<std::string>& column = columns[name];
  const size_t rows = std::max(column.size(), row + 1);
  Budget::spend((rows - column.size()) * sizeof(std::string) + value.size());
  column.resize(rows);
  if (column[row].empty()) {
    column[row] = std::move(value);
  }
}

Graph parse_graph(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const size_t start = text.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos) {
    throw InputError("the graph is empty");
  }
  const bool is_utf16 = text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff");
  Graph graph = text[start] == '<' || is_utf16 ? parse_graphml(text.substr(start)) : parse_gml(text);
  if (graph.node_ids.empty()) {
    throw InputError("the graph has no nodes");
  }
  return graph;
}

}  // namespace simclock::scenario

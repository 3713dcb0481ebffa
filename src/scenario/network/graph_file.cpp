#include "scenario/network/graph_file.h"

#include <fmt/format.h>
#include <igraph/igraph.h>
#include <re2/re2.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.h"
#include "scenario/document/budget.h"
#include "scenario/network/graphml.h"

namespace simclock::scenario {
namespace {

// igraph reports through callbacks that take no context.
thread_local std::string first_complaint;

void keep_complaint(const char* reason, const char* /*file*/, int /*line*/, igraph_error_t /*error*/) {
  if (first_complaint.empty()) {
    first_complaint = reason;
  }
  IGRAPH_FINALLY_FREE();
}

std::string number_text(double number) { return std::isnan(number) ? "" : fmt::format("{}", number); }

// The calls that fetch an attribute of a node, or of an edge.
struct Accessors {
  decltype(&igraph_cattribute_VAN) number;
  decltype(&igraph_cattribute_VAS) text;
};

struct AttributeList {
  igraph_strvector_t names{};
  igraph_vector_int_t types{};

  AttributeList() {
    igraph_strvector_init(&names, 0);
    igraph_vector_int_init(&types, 0);
  }
  AttributeList(const AttributeList&) = delete;
  ~AttributeList() {
    igraph_strvector_destroy(&names);
    igraph_vector_int_destroy(&types);
  }

  [[nodiscard]] GraphAttributes read(const igraph_t& graph, igraph_integer_t rows, Accessors fetch) const {
    GraphAttributes attributes;
    for (igraph_integer_t i = 0; i < igraph_strvector_size(&names); ++i) {
      const char* name = igraph_strvector_get(&names, i);
      const igraph_integer_t type = VECTOR(types)[i];
      if (type != IGRAPH_ATTRIBUTE_NUMERIC && type != IGRAPH_ATTRIBUTE_STRING) {
        continue;
      }
      const std::string column = boost::to_lower_copy(std::string(name));
      for (igraph_integer_t row = 0; row < rows; ++row) {
        attributes.offer(row, column,
                         type == IGRAPH_ATTRIBUTE_NUMERIC ? number_text(fetch.number(&graph, name, row))
                                                          : fetch.text(&graph, name, row));
      }
    }
    return attributes;
  }
};

Graph convert(const igraph_t& parsed) {
  AttributeList of_nodes;
  AttributeList of_edges;
  igraph_cattribute_list(&parsed, nullptr, nullptr, &of_nodes.names, &of_nodes.types, &of_edges.names, &of_edges.types);
  Graph graph{
      .node_attributes = of_nodes.read(parsed, igraph_vcount(&parsed), {igraph_cattribute_VAN, igraph_cattribute_VAS}),
      .edge_attributes = of_edges.read(parsed, igraph_ecount(&parsed), {igraph_cattribute_EAN, igraph_cattribute_EAS})};
  for (igraph_integer_t node = 0; node < igraph_vcount(&parsed); ++node) {
    graph.node_ids.push_back(std::to_string(node));
  }
  for (igraph_integer_t edge = 0; edge < igraph_ecount(&parsed); ++edge) {
    graph.edges.push_back({static_cast<uint32_t>(IGRAPH_FROM(&parsed, edge)),
                           static_cast<uint32_t>(IGRAPH_TO(&parsed, edge)), igraph_is_directed(&parsed)});
  }
  return graph;
}

// igraph gives every node a value for each key that any node has, and the same for edges.
uint64_t bytes_of_gml_attributes(std::string_view text) {
  static const RE2 kToken(R"re("[^"]*"|#[^\n]*|[0-9.][\w.+-]*|(\[|[A-Za-z_]\w*))re", RE2::Latin1);
  std::set<std::string> keys;
  uint64_t lists = 0;
  std::string token;
  for (re2::StringPiece rest(text.data(), text.size()); RE2::FindAndConsume(&rest, kToken, &token);) {
    if (token == "[") {
      ++lists;
    } else {
      keys.insert(token);
    }
  }
  return keys.size() * lists * sizeof(double);
}

// igraph takes ids of 32 bits, so it is given small numbers in their place.
class GmlIds {
 public:
  std::string replace_in(std::string_view text) {
    static const RE2 kToken(R"re(("[^"]*"|#[^\r\n]*|[][]|[A-Za-z_]\w*|[+-]?\d+(?:\.\d+)?(?:[eE][+-]?\d+)?))re",
                            RE2::Latin1);
    std::string replaced;
    const char* copied_to = text.data();
    int64_t depth = 0;
    std::string_view key;
    std::string_view list;
    re2::StringPiece found;
    for (re2::StringPiece rest(text.data(), text.size()); RE2::FindAndConsume(&rest, kToken, &found);) {
      const std::string_view token(found.data(), found.size());
      if (token.starts_with('#')) {
        continue;
      }
      depth += token == "[" ? 1 : token == "]" ? -1 : 0;
      list = token == "[" && depth == 2 ? key : list;
      const bool is_id = list == "node" ? key == "id" : list == "edge" && (key == "source" || key == "target");
      if (const std::optional<size_t> number = depth == 2 && is_id ? number_for(token) : std::nullopt) {
        replaced.append(copied_to, token.data()).append(std::to_string(*number));
        copied_to = token.data() + token.size();
      }
      key = token;
    }
    return replaced.append(copied_to, text.data() + text.size());
  }

  void restore_in(Graph& graph) const {
    if (const auto column = graph.node_attributes.columns.find("id"); column != graph.node_attributes.columns.end()) {
      for (std::string& id : column->second) {
        const auto original = originals_.find(id);
        id = original != originals_.end() ? original->second : id;
      }
    }
  }

 private:
  // By its digits, since a fraction may be too small for any type.
  static bool has_fraction(const std::string& number) {
    static const RE2 kParts(R"([+-]?(\d+)(?:\.(\d+))?(?:[eE]([+-]?\d+))?)");
    std::string whole;
    std::string fraction;
    std::string exponent;
    const size_t last = RE2::FullMatch(number, kParts, &whole, &fraction, &exponent)
                            ? (whole + fraction).find_last_not_of('0')
                            : std::string::npos;
    return last != std::string::npos &&
           static_cast<double>(last) >= static_cast<double>(whole.size()) + std::strtod(exponent.c_str(), nullptr);
  }

  // Nothing unless it is a number.
  std::optional<size_t> number_for(std::string_view token) {
    const std::string text(token);
    char* end = nullptr;
    // On x86-64 this type holds any 64-bit integer exactly.
    const long double id = std::strtold(text.c_str(), &end);
    if (*end != '\0' || std::isnan(id)) {
      return std::nullopt;
    }
    if (has_fraction(text)) {
      throw InputError(fmt::format("bad GML: Non-integer node id {:.40}", token));
    }
    if (std::abs(id) >= 0x1p64L) {
      throw InputError(fmt::format("bad GML: the node id {:.40} has more than 64 bits", token));
    }
    const auto [entry, fresh] = numbers_.emplace(id, numbers_.size());
    if (fresh) {
      Budget::spend(kBytesEach);
      originals_.emplace(std::to_string(entry->second), id == 0 ? "0" : fmt::format("{:.0f}", id));
    }
    return entry->second;
  }

  static constexpr uint64_t kBytesEach = 200;

  std::map<long double, size_t> numbers_;
  std::map<std::string, std::string> originals_;
};

Graph parse_gml(std::string_view text) {
  Budget::spend(bytes_of_gml_attributes(text));
  GmlIds ids;
  std::string source = ids.replace_in(text);
  igraph_set_attribute_table(&igraph_cattribute_table);
  igraph_set_error_handler(keep_complaint);
  igraph_set_warning_handler(igraph_warning_handler_ignore);
  first_complaint.clear();
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(fmemopen(source.data(), source.size(), "r"), fclose);
  if (!stream) {
    throw_errno("reading a graph");
  }
  igraph_t parsed;
  if (igraph_read_graph_gml(&parsed, stream.get()) != IGRAPH_SUCCESS) {
    throw InputError("bad GML: " + first_complaint);
  }
  const std::unique_ptr<igraph_t, void (*)(igraph_t*)> owner(&parsed, igraph_destroy);
  Graph graph = convert(parsed);
  ids.restore_in(graph);
  return graph;
}

}  // namespace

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
  for (size_t node = 0; node < graph.node_ids.size(); ++node) {
    if (const std::string_view id = graph.node_attributes.get(node, {"id"}); !id.empty()) {
      graph.node_ids[node] = id;
    }
  }
  return graph;
}

}  // namespace simclock::scenario

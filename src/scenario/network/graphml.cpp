#include "scenario/network/graphml.h"

#include <fmt/format.h>
#include <libxml/parser.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "base/error.h"

namespace simclock::scenario {
namespace {

std::string_view name_of(const xmlNode& element) { return reinterpret_cast<const char*>(element.name); }

std::string take_text(xmlChar* text) {
  const std::unique_ptr<xmlChar, xmlFreeFunc> owner(text, xmlFree);
  return text == nullptr ? "" : reinterpret_cast<const char*>(text);
}

std::string attribute_of(const xmlNode& element, const char* name) {
  return take_text(xmlGetProp(&element, reinterpret_cast<const xmlChar*>(name)));
}

std::string text_in(const xmlNode& element) { return boost::trim_copy(take_text(xmlNodeGetContent(&element))); }

std::vector<xmlNode*> children_of(xmlNode& parent, std::string_view name = "") {
  std::vector<xmlNode*> children;
  for (xmlNode* child = xmlFirstElementChild(&parent); child != nullptr; child = xmlNextElementSibling(child)) {
    if (name.empty() || name_of(*child) == name) {
      children.push_back(child);
    }
  }
  return children;
}

[[noreturn]] void fail(const xmlNode& element, std::string_view cause) {
  throw InputError(fmt::format("bad GraphML: line {}: {}", xmlGetLineNo(&element), cause));
}

// Values stay text, so the types that keys declare do not matter.
class GraphMlReader {
 public:
  Graph read(xmlNode& root) && {
    if (name_of(root) != "graphml") {
      fail(root, fmt::format("the document is <{}>, not <graphml>", name_of(root)));
    }
    for (xmlNode* key : children_of(root, "key")) {
      read_key(*key);
    }
    read_graphs_in(root);
    for (const auto& [node, edge] : first_edges_) {
      if (!declared_.contains(node)) {
        fail(*edge, fmt::format("this edge names the node '{}', and no node has that id", graph_.node_ids[node]));
      }
    }
    return std::move(graph_);
  }

 private:
  struct Fallback {
    std::string owner;  // node, edge or all.
    std::string column;
    std::string value;
  };

  void read_key(xmlNode& key) {
    const std::string id = attribute_of(key, "id");
    const std::string name = attribute_of(key, "attr.name");
    const std::string owner = attribute_of(key, "for");
    const std::string column = boost::to_lower_copy(name.empty() ? id : name);
    columns_[{owner.empty() ? "all" : owner, id}] = column;
    for (const xmlNode* fallback : children_of(key, "default")) {
      fallbacks_.push_back({owner.empty() ? "all" : owner, column, text_in(*fallback)});
    }
  }

  void read_graphs_in(xmlNode& parent) {
    for (xmlNode* graph : children_of(parent, "graph")) {
      const bool directed = attribute_of(*graph, "edgedefault") != "undirected";
      for (xmlNode* element : children_of(*graph)) {
        if (name_of(*element) == "node") {
          read_node(*element);
        } else if (name_of(*element) == "edge") {
          read_edge(*element, directed);
        } else if (name_of(*element) == "hyperedge") {
          fail(*element, "a link has two ends, so write this hyperedge as a node with an edge to each of its ends");
        } else if (name_of(*element) == "locator") {
          fail(*element, "this graph lies in another file; put its nodes and edges here");
        }
        read_graphs_in(*element);
      }
    }
  }

  // An edge may come before its nodes.
  uint32_t node_named_by(const xmlNode& element, const char* attribute) {
    const std::string id = attribute_of(element, attribute);
    if (id.empty()) {
      fail(element, fmt::format("this {} has no {}", name_of(element), attribute));
    }
    const auto [entry, fresh] = numbers_.emplace(id, graph_.node_ids.size());
    if (fresh) {
      graph_.node_ids.push_back(id);
      if (name_of(element) == "edge") {
        first_edges_.emplace_back(entry->second, &element);
      }
    }
    return entry->second;
  }

  void read_node(xmlNode& element) {
    const uint32_t node = node_named_by(element, "id");
    if (!declared_.insert(node).second) {
      fail(element, fmt::format("two nodes have the id '{}'", graph_.node_ids[node]));
    }
    read_data(element, node, graph_.node_attributes);
  }

  void read_edge(xmlNode& element, bool directed_by_default) {
    const std::string directed = attribute_of(element, "directed");
    graph_.edges.push_back({node_named_by(element, "source"), node_named_by(element, "target"),
                            directed.empty() ? directed_by_default : directed == "true" || directed == "1"});
    read_data(element, graph_.edges.size() - 1, graph_.edge_attributes);
  }

  void read_data(xmlNode& element, size_t row, GraphAttributes& attributes) const {
    const std::string owner(name_of(element));
    for (const xmlNode* data : children_of(element, "data")) {
      const std::string key = attribute_of(*data, "key");
      auto column = columns_.find({owner, key});
      column = column == columns_.end() ? columns_.find({"all", key}) : column;
      attributes.offer(row, column == columns_.end() ? boost::to_lower_copy(key) : column->second, text_in(*data));
    }
    for (const Fallback& fallback : fallbacks_) {
      if (fallback.owner == owner || fallback.owner == "all") {
        attributes.offer(row, fallback.column, fallback.value);
      }
    }
  }

  Graph graph_;
  std::map<std::pair<std::string, std::string>, std::string> columns_;  // By a key's owner and id.
  std::vector<Fallback> fallbacks_;
  std::unordered_map<std::string, uint32_t> numbers_;
  std::unordered_set<uint32_t> declared_;
  std::vector<std::pair<uint32_t, const xmlNode*>> first_edges_;  // Of the nodes that an edge named first.
};

}  // namespace

Graph parse_graphml(std::string_view text) {
  constexpr int kOptions = XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING | XML_PARSE_BIG_LINES |
                           XML_PARSE_NOBLANKS | XML_PARSE_COMPACT;
  const std::unique_ptr<xmlDoc, void (*)(xmlDoc*)> document(
      xmlReadMemory(text.data(), static_cast<int>(text.size()), nullptr, nullptr, kOptions), xmlFreeDoc);
  if (!document) {
    const xmlError* error = xmlGetLastError();
    throw InputError(
        fmt::format("bad GraphML: line {}: {}", error->line, boost::trim_copy(std::string(error->message))));
  }
  return GraphMlReader().read(*xmlDocGetRootElement(document.get()));
}

}  // namespace simclock::scenario

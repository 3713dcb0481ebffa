#include "scenario/compose/native_nodes.h"

#include <utility>

namespace simclock::scenario::compose {
namespace {

DocumentNode node_for(const Field& source, DocumentNode::Kind kind, std::string key) {
  return {.kind = kind,
          .is_literal = true,
          .key = std::move(key),
          .origin = source.node().origin,
          .written_as = &source.node()};
}

}  // namespace

DocumentNode text_node(const Field& source, std::string key, std::string text) {
  DocumentNode node = node_for(source, DocumentNode::Kind::kScalar, std::move(key));
  node.text = std::move(text);
  return node;
}

DocumentNode list_node(const Field& source, std::string key, const std::vector<std::string>& items) {
  DocumentNode node = node_for(source, DocumentNode::Kind::kList, std::move(key));
  for (const std::string& item : items) {
    node.children.push_back(text_node(source, "", item));
  }
  return node;
}

DocumentNode map_node(const Field& source, std::string key, std::vector<DocumentNode> entries) {
  DocumentNode node = node_for(source, DocumentNode::Kind::kMap, std::move(key));
  node.children = std::move(entries);
  return node;
}

std::optional<Field> own_key(const Field& holder, std::string_view key) {
  const auto own = holder.find("x-simclock");
  return own ? own->find(key) : std::nullopt;
}

}  // namespace simclock::scenario::compose

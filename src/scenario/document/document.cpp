#include "scenario/document/document.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "scenario/document/spelling.h"
#include "scenario/document/yaml.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;

// Only brackets or quotes make the value YAML, so that a command with a colon or # in it stays one piece of text.
DocumentNode assigned_value(const std::string& text, const Origin& origin) {
  const bool structured = text.find_first_of("[{\"'") == 0 && !text.starts_with("{{");
  if (structured || text.empty() || text == "null") {
    return parse_yaml(text, origin);
  }
  return {.kind = Kind::kScalar, .text = text, .origin = origin};
}

// The next step of a dotted path. A key that exists may itself hold dots, as a file's name does.
std::string_view first_step(const DocumentNode& node, std::string_view path) {
  std::string_view step = path.substr(0, path.find('.'));
  for (const DocumentNode& child : node.children) {
    const size_t size = child.key.size();
    if (size > step.size() && path.starts_with(child.key) && (path.size() == size || path[size] == '.')) {
      step = path.substr(0, size);
    }
  }
  return step;
}

DocumentNode& list_item(DocumentNode& list, std::string_view step, const Origin& origin) {
  size_t position = 0;
  const auto [end, error] = std::from_chars(step.begin(), step.end(), position);
  if (error != std::errc{} || end != step.end() || position >= list.children.size()) {
    origin.fail(fmt::format("'{}' is not a position in a list of {}; the first is 0", step, list.children.size()));
  }
  return list.children[position];
}

DocumentNode& map_entry(DocumentNode& map, std::string_view step, const Origin& origin) {
  if (map.kind == Kind::kScalar || step.empty()) {
    origin.fail(fmt::format("'{}' has no key '{}'", map.key, step));
  }
  map.kind = Kind::kMap;
  const auto found = std::ranges::find(map.children, step, &DocumentNode::key);
  if (found != map.children.end()) {
    return *found;
  }
  // A new variable would be used by nothing, so it can only be a slip.
  if (map.key == "vars") {
    std::vector<std::string_view> known;
    std::ranges::transform(map.children, std::back_inserter(known), &DocumentNode::key);
    origin.fail(unknown_name("variable", step, known));
  }
  return map.children.emplace_back(DocumentNode{.key = std::string(step), .origin = origin});
}

void assign(DocumentNode& root, const std::string& assignment) {
  constexpr ptrdiff_t kMaxSteps = 32;
  const Origin origin{std::make_shared<std::string>("--set " + assignment)};
  const size_t equals = assignment.find('=');
  std::string path = assignment.substr(0, equals);
  boost::replace_all(path, "[", ".");
  boost::replace_all(path, "]", "");
  if (equals == std::string::npos || path.empty() || std::ranges::count(path, '.') > kMaxSteps) {
    origin.fail("write KEY=VALUE, such as guests.db.count=30");
  }
  DocumentNode* node = &root;
  for (std::string_view rest = path; !rest.empty();) {
    const std::string_view step = first_step(*node, rest);
    node = node->kind == Kind::kList ? &list_item(*node, step, origin) : &map_entry(*node, step, origin);
    rest.remove_prefix(std::min(step.size() + 1, rest.size()));
  }
  DocumentNode value = assigned_value(assignment.substr(equals + 1), origin);
  value.key = node->key;
  *node = std::move(value);
}

void link_parents(DocumentNode& node) {
  for (DocumentNode& child : node.children) {
    child.parent = &node;
    link_parents(child);
  }
}

}  // namespace

Document::Document(const std::string& text, const std::filesystem::path& file,
                   const std::vector<std::string>& assignments)
    : root_(parse_yaml(text, {std::make_shared<std::string>(file.string()), 1})) {
  if (root_.kind == Kind::kNull) {
    root_.origin.fail("the file is empty");
  }
  for (const std::string& assignment : assignments) {
    assign(root_, assignment);
  }
  link_parents(root_);
}

}  // namespace simclock::scenario

#include "scenario/document/assignments.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "scenario/document/spelling.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;

// Only brackets or quotes make the value YAML, so that a command with a colon or # in it stays one piece of text.
DocumentNode assigned_value(const std::string& text, const Origin& origin) {
  const bool structured = text.find_first_of("[{\"'") == 0 && !text.starts_with("{{");
  if (structured || text == "null") {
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

// Below `top`, where `path` leads.
void assign_below(DocumentNode& top, std::string_view path, const Assignment& assignment) {
  const Origin& origin = assignment.origin;
  DocumentNode* node = &top;
  while (!path.empty()) {
    const std::string_view step = first_step(*node, path);
    node = node->kind == Kind::kList ? &list_item(*node, step, origin) : &map_entry(*node, step, origin);
    path.remove_prefix(std::min(step.size() + 1, path.size()));
  }
  DocumentNode value = assigned_value(assignment.value, origin);
  value.key = node->key;
  value.anchored = node->anchored;
  *node = std::move(value);
}

}  // namespace

void assign(DocumentNode& root, const Assignment& assignment) { assign_below(root, assignment.path, assignment); }

std::vector<Assignment> parse_assignments(const std::vector<std::string>& written) {
  constexpr ptrdiff_t kMaxSteps = 32;
  std::vector<Assignment> assignments;
  for (const std::string& assignment : written) {
    const Origin origin{std::make_shared<std::string>("--set " + assignment)};
    const size_t equals = assignment.find('=');
    std::string path = assignment.substr(0, equals);
    boost::replace_all(path, "[", ".");
    boost::replace_all(path, "]", "");
    if (equals == std::string::npos || path.empty() || std::ranges::count(path, '.') > kMaxSteps) {
      origin.fail("write KEY=VALUE, such as guests.db.count=30");
    }
    assignments.push_back({path, assignment.substr(equals + 1), origin});
  }
  return assignments;
}

DocumentNode parse_with(const std::vector<Assignment>& assignments, const std::string& text, const Origin& start,
                        Tags tags) {
  const auto edit_anchor = [&](std::span<const std::string> steps, DocumentNode& value) {
    const std::string anchor = fmt::format("{}.", fmt::join(steps, "."));
    for (const Assignment& assignment : assignments) {
      if ((assignment.path + ".").starts_with(anchor)) {
        assign_below(value, std::string_view(assignment.path).substr(std::min(anchor.size(), assignment.path.size())),
                     assignment);
      }
    }
  };
  DocumentNode root = parse_yaml(text, start, edit_anchor, tags);
  if (root.kind == Kind::kNull) {
    root.origin.fail("the file is empty");
  }
  for (const Assignment& assignment : assignments) {
    assign(root, assignment);
  }
  return root;
}

}  // namespace simclock::scenario

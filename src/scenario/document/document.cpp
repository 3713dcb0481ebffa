#include "scenario/document/document.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <charconv>
#include <set>

#include "scenario/document/spelling.h"
#include "scenario/document/yaml.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;
using Assignment = Document::Assignment;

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
void assign(DocumentNode& top, std::string_view path, const Assignment& assignment) {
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

// As if the file had been edited: what is changed under an anchor reaches its aliases.
DocumentNode parse_with(const std::vector<Assignment>& assignments, const std::string& text, const Origin& start) {
  DocumentNode root = parse_yaml(text, start, [&](std::span<const std::string> steps, DocumentNode& value) {
    const std::string anchor = fmt::format("{}.", fmt::join(steps, "."));
    for (const Assignment& assignment : assignments) {
      if ((assignment.path + ".").starts_with(anchor)) {
        assign(value, std::string_view(assignment.path).substr(std::min(anchor.size(), assignment.path.size())),
               assignment);
      }
    }
  });
  if (root.kind == Kind::kNull) {
    root.origin.fail("the file is empty");
  }
  for (const Assignment& assignment : assignments) {
    assign(root, assignment.path, assignment);
  }
  return root;
}

// What some of a document's values are made of.
struct Uses {
  std::set<const std::string*> flags;  // Their origins' sources.
  std::set<std::string> templates;

  void add(const DocumentNode& node) {
    if (node.is_overridden) {
      return;
    }
    flags.insert(node.origin.source.get());
    add_templates(node.key);
    add_templates(node.text);
    for (const DocumentNode& child : node.children) {
      add(child);
    }
  }

  void add_templates(std::string_view text) {
    for (size_t open = text.find("{{"); open != std::string_view::npos; open = text.find("{{")) {
      const size_t close = std::min(text.find("}}", open), text.size());
      templates.emplace(text.substr(open, close - open));
      text.remove_prefix(close);
    }
  }

  [[nodiscard]] bool mention(const std::string& variable) const {
    const RE2 word("[^\\w.]" + RE2::QuoteMeta(variable) + "($|[^\\w.])");
    return std::ranges::any_of(templates, [&](const std::string& text) { return RE2::PartialMatch(text, word); });
  }
};

void link_parents(DocumentNode& node) {
  for (DocumentNode& child : node.children) {
    child.parent = &node;
    link_parents(child);
  }
}

}  // namespace

Document::Document(const std::string& text, const std::filesystem::path& file,
                   const std::vector<std::string>& assignments)
    : assignments_(parse_assignments(assignments)),
      root_(parse_with(assignments_, text, {std::make_shared<std::string>(file.string()), 1})) {
  link_parents(root_);
}

void Document::refuse_idle_assignments() const {
  if (assignments_.empty()) {
    return;
  }
  Uses uses;
  for (const DocumentNode& entry : root_.children) {
    const bool only_holds_anchors = !entry.was_sought && (entry.anchored || entry.key.starts_with("x-"));
    if (entry.key != "vars" && !only_holds_anchors) {
      uses.add(entry);
    }
  }
  if (const DocumentNode* variables = root_.find("vars")) {
    uses.flags.insert(variables->origin.source.get());
    // A variable can use only those before it.
    for (const DocumentNode& variable : boost::adaptors::reverse(variables->children)) {
      if (uses.mention(variable.key)) {
        uses.add(variable);
      }
    }
  }
  for (auto assignment = assignments_.begin(); assignment != assignments_.end(); ++assignment) {
    const bool is_set_again =
        std::ranges::count(assignment + 1, assignments_.end(), assignment->path, &Assignment::path) > 0;
    if (!is_set_again && !uses.flags.contains(assignment->origin.source.get())) {
      assignment->origin.fail("nothing in the scenario uses this value, so the flag would change nothing");
    }
  }
}

}  // namespace simclock::scenario

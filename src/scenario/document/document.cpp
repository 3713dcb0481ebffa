#include "scenario/document/document.h"

#include <re2/re2.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <set>

namespace simclock::scenario {
namespace {

// What some of a document's values are made of.
struct Uses {
  std::set<const std::string*> flags;  // Their origins' sources.
  std::set<std::string> templates;

  void add(const DocumentNode& node) {
    if (node.is_overridden) {
      return;
    }
    flags.insert(node.origin.source.get());
    if (!node.is_literal) {
      add_templates(node.key);
      add_templates(node.text);
    }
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

}  // namespace

Document::Document(const std::string& text, const std::filesystem::path& file,
                   const std::vector<std::string>& assignments)
    : assignments_(parse_assignments(assignments)),
      root_(parse_with(assignments_, text, {std::make_shared<std::string>(file.string()), 1})) {
  link_parents(root_);
}

Document::Document(DocumentNode root, std::vector<Assignment> applied)
    : assignments_(std::move(applied)), root_(std::move(root)) {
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

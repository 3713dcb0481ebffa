#include "scenario/document/node.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <unordered_map>
#include <utility>

#include "base/error.h"
#include "scenario/limits.h"

namespace simclock::scenario {

void Origin::fail(std::string_view cause) const { throw InputError(fmt::format("{}: {}", text(), cause)); }

std::string Origin::text() const { return line == 0 ? *source : fmt::format("{}:{}", *source, line); }

const DocumentNode* DocumentNode::find(std::string_view child_key) const {
  const auto found = std::ranges::find(children, child_key, &DocumentNode::key);
  return kind == Kind::kMap && found != children.end() ? &*found : nullptr;
}

DocumentNode* DocumentNode::find(std::string_view child_key) {
  const DocumentNode* found = std::as_const(*this).find(child_key);
  return found == nullptr ? nullptr : &children[found - children.data()];
}

void DocumentNode::inherit_overriding() const {
  is_overridden = !children.empty() && std::ranges::all_of(children, &DocumentNode::is_overridden);
}

void link_parents(DocumentNode& top) {
  for (DocumentNode& child : top.children) {
    child.parent = &top;
    link_parents(child);
  }
}

uint64_t bytes_in(const DocumentNode& node) {
  uint64_t bytes = sizeof node + node.key.size() + node.text.size();
  for (const DocumentNode& child : node.children) {
    bytes += bytes_in(child);
  }
  return bytes;
}

void resolve_keys(DocumentNode& map) {
  std::unordered_map<std::string, uint32_t> lines;
  for (const DocumentNode& entry : map.children) {
    const auto [first, fresh] = lines.emplace(entry.key, entry.origin.line);
    if (!fresh && entry.key != "<<") {
      entry.origin.fail(fmt::format("duplicate key '{}'; it is also on line {}", entry.key, first->second));
    }
  }
  if (!lines.contains("<<")) {
    return;
  }
  for (DocumentNode& entry : std::exchange(map.children, {})) {
    if (entry.key != "<<") {
      map.children.push_back(std::move(entry));
      continue;
    }
    for (DocumentNode& merged :
         entry.kind == DocumentNode::Kind::kList ? std::span(entry.children) : std::span(&entry, 1)) {
      if (merged.kind != DocumentNode::Kind::kMap) {
        entry.origin.fail("<< takes a map, or a list of maps");
      }
      std::ranges::copy_if(merged.children, std::back_inserter(map.children),
                           [&](const DocumentNode& offered) { return lines.emplace(offered.key, 0).second; });
    }
  }
}

void check_text(const Origin& origin, std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    origin.fail("a value may not hold a NUL character");
  }
}

void check_size(const Origin& origin, size_t depth, uint64_t bytes_so_far) {
  constexpr size_t kMaxDepth = 64;
  if (depth > kMaxDepth || bytes_so_far > kMaxDocumentBytes) {
    origin.fail("the file is too large or too deeply nested, with its aliases expanded");
  }
}

}  // namespace simclock::scenario

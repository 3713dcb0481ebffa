#include "scenario/document/field.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "scenario/document/budget.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;

std::string path_of(const DocumentNode& node) {
  if (node.written_as != nullptr) {
    return path_of(*node.written_as);
  }
  if (node.parent == nullptr) {
    return "";
  }
  const std::string above = path_of(*node.parent);
  if (node.parent->kind == Kind::kList) {
    return fmt::format("{}[{}]", above, &node - node.parent->children.data());
  }
  return above.empty() ? node.key : above + "." + node.key;
}

}  // namespace

std::string Field::located(std::string_view text) const {
  const std::string path = path_of(*node_);
  return fmt::format("{}: {}{}{}", node_->origin.text(), path, path.empty() ? "" : ": ", text);
}

void Field::fail(std::string_view cause) const { throw InputError(located(cause)); }

void Field::expect_map() const {
  if (is_list()) {
    fail("expected keys and values, but found a list");
  }
  if (node_->kind == Kind::kScalar) {
    fail(fmt::format("expected keys and values, but found '{:.60}'", node_->text));
  }
}

void Field::allow_keys(std::span<const std::string_view> keys) const {
  expect_map();
  for (const DocumentNode& entry : node_->children) {
    if (std::ranges::find(keys, entry.key) == keys.end()) {
      Field(entry, scope_).fail(unknown_name("key", entry.key, keys));
    }
  }
}

std::optional<Field> Field::find(std::string_view key) const {
  const DocumentNode* found = node_->find(key);
  if (found != nullptr) {
    found->was_sought = true;
  }
  return found == nullptr || found->kind == Kind::kNull ? std::nullopt : std::optional(Field(*found, scope_));
}

Field Field::require(std::string_view key) const {
  expect_map();
  const auto found = find(key);
  if (!found) {
    fail(fmt::format("'{}' is missing", key));
  }
  return *found;
}

Field Field::require_one_of(std::initializer_list<std::string_view> keys) const {
  std::optional<Field> chosen;
  for (const std::string_view key : keys) {
    const auto found = find(key);
    if (found && chosen) {
      found->fail(fmt::format("'{}' cannot be combined with '{}'", key, chosen->key()));
    }
    chosen = found ? found : chosen;
  }
  if (!chosen) {
    fail(fmt::format("one of these is needed: {}", fmt::join(keys, ", ")));
  }
  return *chosen;
}

std::vector<Field> Field::children() const {
  std::vector<Field> fields;
  fields.reserve(node_->children.size());
  for (const DocumentNode& child : node_->children) {
    fields.emplace_back(child, scope_);
  }
  return fields;
}

std::vector<Field> Field::entries() const {
  expect_map();
  return children();
}

std::vector<Field> Field::entries_of(std::string_view key) const {
  const auto found = find(key);
  return found ? found->entries() : std::vector<Field>{};
}

std::vector<Field> Field::given_entries_of(std::string_view key) const {
  std::vector<Field> given = entries_of(key);
  std::erase_if(given, [](const Field& entry) { return entry.is_spelt_null(); });
  return given;
}

std::vector<Field> Field::items() const { return is_list() ? children() : std::vector{*this}; }

std::vector<Field> Field::items_of(std::string_view key) const {
  const auto found = find(key);
  return found ? found->items() : std::vector<Field>{};
}

std::string Field::expand(const std::string& written) const {
  return blame([&] {
    std::string expanded = scope_ == nullptr || node_->is_literal ? written : scope_->expand(written);
    Budget::spend(expanded.capacity());
    return expanded;
  });
}

std::string Field::text() const {
  if (is_list() || is_map()) {
    fail(is_list() ? "expected a single value, but found a list"
                   : "expected a single value, but found keys and values; text that holds ': ' needs quotes");
  }
  return expand(node_->text);
}

int64_t Field::integer(int64_t least, int64_t most) const {
  return as([&](std::string_view written) { return parse_integer(written, least, most); });
}

bool Field::boolean() const {
  const std::string written = boost::to_lower_copy(text());
  if (written == "true" || written == "yes" || written == "on") {
    return true;
  }
  if (written != "false" && written != "no" && written != "off") {
    fail(fmt::format("'{}' is neither true nor false", text()));
  }
  return false;
}

int64_t Field::integer_or(std::string_view key, int64_t absent, int64_t least, int64_t most) const {
  const auto found = find(key);
  return found ? found->integer(least, most) : absent;
}

bool Field::boolean_or(std::string_view key, bool absent) const {
  const auto found = find(key);
  return found ? found->boolean() : absent;
}

std::string name_of_copy(const Field& entry, int64_t index) {
  return entry.find("count") ? entry.key() + std::to_string(index) : entry.key();
}

}  // namespace simclock::scenario

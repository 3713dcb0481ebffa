#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "scenario/document/node.h"
#include "scenario/document/scope.h"
#include "scenario/document/spelling.h"

namespace simclock::scenario {

// One value in a Document, seen through a Scope; both must outlive it. Whatever is wrong with the value becomes an
// InputError that names its file, line and key.
class Field {
 public:
  Field(const DocumentNode& node, const Scope* scope) : node_(&node), scope_(scope) {}

  [[nodiscard]] Field within(const Scope& scope) const { return {*node_, &scope}; }
  [[nodiscard]] const DocumentNode& node() const { return *node_; }
  [[nodiscard]] const Scope* scope() const { return scope_; }

  [[nodiscard]] bool is_map() const { return node_->kind == DocumentNode::Kind::kMap; }
  [[nodiscard]] bool is_list() const { return node_->kind == DocumentNode::Kind::kList; }
  // As `null` or `~`. A value that is left blank may stand for empty text.
  [[nodiscard]] bool is_spelt_null() const { return node_->kind == DocumentNode::Kind::kNull && !node_->text.empty(); }
  [[nodiscard]] bool is_anchored() const { return node_->anchored; }
  [[nodiscard]] bool is_from_flag() const { return node_->origin.line == 0; }
  // Written out in the file, and so the same in all runs of a study.
  [[nodiscard]] bool is_fixed() const { return !is_from_flag() && node_->text.find("{{") == std::string::npos; }
  [[nodiscard]] const std::string& key() const { return node_->key; }

  // "file:line: guests.db.count: " and then `text`.
  [[nodiscard]] std::string located(std::string_view text) const;
  [[noreturn]] void fail(std::string_view cause) const;

  // Runs `work`, and blames this field for any InputError.
  template <class Work>
  auto blame(Work&& work) const {
    try {
      return work();
    } catch (const InputError& error) {
      fail(error.what());
    }
  }

  // Maps. An empty value counts as an empty map, and a key with an empty value as absent.
  void allow_keys(std::span<const std::string_view> keys) const;
  void allow_keys(std::initializer_list<std::string_view> keys) const { allow_keys(std::span(keys)); }
  [[nodiscard]] std::optional<Field> find(std::string_view key) const;
  [[nodiscard]] Field require(std::string_view key) const;
  // The only one of `keys` that is present.
  [[nodiscard]] Field require_one_of(std::initializer_list<std::string_view> keys) const;
  [[nodiscard]] std::vector<Field> entries() const;
  [[nodiscard]] std::vector<Field> entries_of(std::string_view key) const;
  // Without those that are spelt null.
  [[nodiscard]] std::vector<Field> given_entries_of(std::string_view key) const;

  // Lists. Anything else counts as a list of one.
  [[nodiscard]] std::vector<Field> items() const;
  [[nodiscard]] std::vector<Field> items_of(std::string_view key) const;

  // Single values, with templates expanded.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] std::string expanded_key() const { return expand(key()); }
  [[nodiscard]] int64_t integer(int64_t least, int64_t most) const;
  [[nodiscard]] bool boolean() const;

  template <class Parse>
  auto as(Parse&& parse) const {
    const std::string written = text();
    return blame([&] { return parse(written); });
  }

  template <class T>
  [[nodiscard]] T choice(std::initializer_list<std::pair<std::string_view, T>> choices) const {
    const std::string written = text();
    for (const auto& [name, value] : choices) {
      if (name == written) {
        return value;
      }
    }
    fail(unknown_name("value", written, keys_of(choices)));
  }

  // Sets `target` if the key is present.
  template <class T, class Parse>
  void read(std::string_view key, T& target, Parse&& parse) const {
    if (const auto field = find(key)) {
      target = T(field->as(parse));
    }
  }

  [[nodiscard]] int64_t integer_or(std::string_view key, int64_t absent, int64_t least, int64_t most) const;
  [[nodiscard]] bool boolean_or(std::string_view key, bool absent) const;

 private:
  [[nodiscard]] std::string expand(const std::string& written) const;
  [[nodiscard]] std::vector<Field> children() const;
  void expect_map() const;

  const DocumentNode* node_;
  const Scope* scope_;
};

// Calls `visit(copy, index)` once for each of `count` copies, with `index` and `count` defined for its templates.
template <class Visit>
void for_each_copy(const Field& field, int64_t count, Visit&& visit) {
  for (int64_t index = 0; index < count; ++index) {
    const Scope scope(field.scope(), index, count);
    visit(field.within(scope), index);
  }
}

// The name of one copy of a map's entry: db0, db1 and so on if it has a `count`, and otherwise just db.
std::string name_of_copy(const Field& entry, int64_t index);

}  // namespace simclock::scenario

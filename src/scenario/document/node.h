#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// Where a value was written: a file and line, or a command-line flag and line 0.
struct Origin {
  std::shared_ptr<const std::string> source;
  uint32_t line = 0;

  // Throws InputError.
  [[noreturn]] void fail(std::string_view cause) const;
  [[nodiscard]] std::string text() const;
};

// A YAML value with its aliases and merge keys resolved.
struct DocumentNode {
  enum class Kind : uint8_t { kNull, kScalar, kList, kMap };
  // Compose's tags !override and !reset, for a value that is laid over another.
  enum class Merging : uint8_t { kUsual, kOverride, kReset };

  Kind kind = Kind::kNull;
  Merging merging = Merging::kUsual;
  bool anchored = false;
  bool is_unquoted = false;
  bool is_literal = false;             // A {{ in its key or text starts no template.
  mutable bool was_sought = false;     // By its key, through a Field.
  mutable bool is_overridden = false;  // For all that it could apply to, as by every member of a group; or ignored.
  std::string key;                     // If the parent is a map.
  std::string text;
  std::vector<DocumentNode> children;
  Origin origin;
  const DocumentNode* parent = nullptr;      // Set by link_parents.
  const DocumentNode* written_as = nullptr;  // What messages name, if this was translated from another language.

  [[nodiscard]] const DocumentNode* find(std::string_view child_key) const;
  [[nodiscard]] DocumentNode* find(std::string_view child_key);
  // It is overridden if it has children and they all are.
  void inherit_overriding() const;
};

void link_parents(DocumentNode& top);
// With all that it holds.
uint64_t bytes_in(const DocumentNode& node);

// What every reader of a document does. Each throws InputError.
// Refuses repeated keys, and replaces each `<<` by those entries of its maps that nothing overrides.
void resolve_keys(DocumentNode& map);
void check_text(const Origin& origin, std::string_view text);
void check_size(const Origin& origin, size_t depth, uint64_t bytes_so_far);

}  // namespace simclock::scenario

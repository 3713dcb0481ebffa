#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/document/assignments.h"
#include "scenario/document/field.h"
#include "scenario/document/node.h"

namespace simclock::scenario {

// A parsed YAML file, with --set's assignments applied.
class Document {
 public:
  Document(const std::string& text, const std::filesystem::path& file,
           const std::vector<std::string>& assignments = {});
  // Of a tree that has been made in some other way.
  Document(DocumentNode root, std::vector<Assignment> applied);
  Document(const Document&) = delete;

  // With no scope, {{...}} is ordinary text.
  [[nodiscard]] Field root(const Scope* scope = nullptr) const { return {root_, scope}; }

  // Call it once all has been read. Throws InputError.
  void refuse_idle_assignments() const;

 private:
  std::vector<Assignment> assignments_;
  DocumentNode root_;
};

}  // namespace simclock::scenario

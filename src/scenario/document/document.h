#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/document/node.h"

namespace simclock::scenario {

// A parsed YAML file, with --set's assignments applied.
class Document {
 public:
  struct Assignment {
    std::string path;  // Its steps are joined by dots.
    std::string value;
    Origin origin;
  };

  Document(const std::string& text, const std::filesystem::path& file,
           const std::vector<std::string>& assignments = {});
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

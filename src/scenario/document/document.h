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
  Document(const std::string& text, const std::filesystem::path& file,
           const std::vector<std::string>& assignments = {});
  Document(const Document&) = delete;

  // With no scope, {{...}} is ordinary text.
  [[nodiscard]] Field root(const Scope* scope = nullptr) const { return {root_, scope}; }

 private:
  DocumentNode root_;
};

}  // namespace simclock::scenario

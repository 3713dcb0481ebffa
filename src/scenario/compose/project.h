#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "scenario/compose/variables.h"
#include "scenario/document/assignments.h"

namespace simclock::scenario::compose {

// A Compose file much as `docker compose config` prints it: in one piece, with its variables replaced, `include` and
// `extends` followed, and each key in its long form. Paths are relative to the first file.
struct Project {
  DocumentNode root;
  std::string name;
  bool name_is_given = false;  // Otherwise it is the folder's.
  Variables variables;
  std::map<std::string, Variables> of_included_services;

  [[nodiscard]] const Variables& variables_of(const std::string& service) const {
    const auto found = of_included_services.find(service);
    return found == of_included_services.end() ? variables : found->second;
  }
};

// `of_anchors` change the first file's text. Throws InputError.
Project load_project(const std::string& text, const std::filesystem::path& file,
                     const std::vector<Assignment>& of_anchors, Variables variables);

}  // namespace simclock::scenario::compose

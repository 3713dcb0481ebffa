#pragma once

// What --set changes in a document. Each function throws InputError.

#include <string>
#include <vector>

#include "scenario/document/node.h"
#include "scenario/document/yaml.h"

namespace simclock::scenario {

struct Assignment {
  std::string path;  // Its steps are joined by dots.
  std::string value;
  Origin origin;
};

// Each is written as KEY=VALUE.
std::vector<Assignment> parse_assignments(const std::vector<std::string>& written);

void assign(DocumentNode& root, const Assignment& assignment);

// As if the file had been edited: what is changed under an anchor reaches its aliases.
DocumentNode parse_with(const std::vector<Assignment>& assignments, const std::string& text, const Origin& start,
                        Tags tags = Tags::kNone);

}  // namespace simclock::scenario

#pragma once

#include <string>

#include "scenario/document/node.h"

namespace simclock::scenario {

// Parses one YAML document whose first line is at `start`. Throws InputError.
DocumentNode parse_yaml(const std::string& text, const Origin& start);

}  // namespace simclock::scenario

#pragma once

#include <optional>
#include <string>

#include "scenario/document/node.h"

namespace simclock::scenario {

// Empty if the text is not JSON. YAML reads most JSON, but not surrogate pairs, long keys or some raw characters.
std::optional<DocumentNode> parse_json(const std::string& text, const Origin& start);

}  // namespace simclock::scenario

#pragma once

#include <functional>
#include <span>
#include <string>

#include "scenario/document/node.h"

namespace simclock::scenario {

// May change a value that has an anchor, before any alias copies it. `path` has the keys and positions that lead to it.
using AnchorEditor = std::function<void(std::span<const std::string> path, DocumentNode& value)>;

// Which tags are read, besides those that change nothing.
enum class Tags : uint8_t { kNone, kOfCompose };

// Parses one YAML document whose first line is at `start`. Throws InputError.
DocumentNode parse_yaml(const std::string& text, const Origin& start, const AnchorEditor& edit_anchor = {},
                        Tags tags = Tags::kNone);

}  // namespace simclock::scenario

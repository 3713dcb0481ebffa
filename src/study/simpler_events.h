#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "scenario/document/node.h"
#include "scenario/scenario.h"

namespace simclock::study {

// Events as they were drawn.
using Schedule = std::vector<scenario::DocumentNode>;

// Changes that would each make the schedule simpler, the boldest first. A result may not be valid.
using Edits = std::vector<std::function<void(Schedule&)>>;

// No series of its edits leads back to where it began.
struct Simplification {
  std::string_view doing;  // For people.
  Edits (*propose)(const Schedule& schedule, const scenario::Scenario& scenario);
};

// In the order in which they are worth trying.
extern const std::array<Simplification, 4> kSimplifications;

}  // namespace simclock::study

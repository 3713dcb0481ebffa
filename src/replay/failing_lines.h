#pragma once

#include <filesystem>
#include <vector>

#include "verdict/failing_line.h"

namespace simclock::replay {

// Of the run's own failure and of each failed check, in time order. Checks need the scenario that a folder keeps for
// replays, and have none without it. A folder that is damaged has none at all.
std::vector<verdict::FailingLine> failing_lines(const std::filesystem::path& results);

}  // namespace simclock::replay

#pragma once

#include <filesystem>

#include "scenario/scenario.h"

namespace simclock::records {

// If the scenario came from a Shadow file, adds hosts/NAME/ to a run's results: hard links to each guest's files and
// output under Shadow's names, and the captures that it asked for.
void add_shadow_layout(const scenario::Scenario& scenario, const std::filesystem::path& results);

}  // namespace simclock::records

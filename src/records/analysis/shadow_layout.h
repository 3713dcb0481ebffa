#pragma once

#include <filesystem>

#include "scenario/scenario.h"

namespace simclock::records {

// For a folder that does not hold the run yet. Throws InputError if hosts/ is needed, and is someone else's.
void require_room_for_shadow_layout(const scenario::Scenario& scenario, const std::filesystem::path& results);

// If the scenario came from a Shadow file, adds hosts/NAME/ to a run's results: hard links to each guest's files and
// output under Shadow's names, and the captures that it asked for. They are on disk when it returns.
void add_shadow_layout(const scenario::Scenario& scenario, const std::filesystem::path& results);

}  // namespace simclock::records

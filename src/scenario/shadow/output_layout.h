#pragma once

#include <filesystem>
#include <string>

#include "scenario/scenario.h"

namespace simclock::scenario {

// Such as curl.1000: what Shadow names a process's output after.
std::string shadow_output_stem(const Process& process, size_t position);

// If the scenario came from a Shadow file, adds hosts/NAME/ to a finished run's results, with hard links to each
// guest's files and output under Shadow's names.
void add_shadow_layout(const Scenario& scenario, const std::filesystem::path& results);

}  // namespace simclock::scenario

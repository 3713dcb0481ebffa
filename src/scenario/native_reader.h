#pragma once

#include <filesystem>

#include "scenario/document/document.h"
#include "scenario/load.h"

namespace simclock::scenario {

// Reads a scenario that is written in our own language.
Scenario read_native_scenario(const Document& document, const std::filesystem::path& file, const Overrides& overrides);

}  // namespace simclock::scenario

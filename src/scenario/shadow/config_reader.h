#pragma once

#include <filesystem>

#include "scenario/document/document.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

bool is_shadow_config(const Document& document);

// Reads a configuration that was written for the Shadow simulator. One warning names the keys that have no effect.
Scenario read_shadow_config(const Document& document, const std::filesystem::path& file);

}  // namespace simclock::scenario

#pragma once

#include <filesystem>

#include "scenario/document/document.h"
#include "scenario/load.h"

namespace simclock::scenario {

// Reads a scenario that is written in our own language.
Scenario read_native_scenario(const Document& document, const std::filesystem::path& file, const Overrides& overrides);

// An extra key is allowed if it is plainly there to hold what aliases refer to.
void check_top_level_keys(const Field& root);
// A file beside which its relative paths are to be found.
std::filesystem::path place_of(const Field& root, const std::filesystem::path& file);
// An entry of `vars`.
void define_variable(const Field& variable, Scope& scope);

}  // namespace simclock::scenario

#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// Reads `checks` into a scenario that has its metrics and processes. Commands are looked for beside `file`.
void read_checks(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                 Scenario& scenario);

// It follows the name of such a program in the key of its alias.
inline constexpr const char* kCheckerAlias = "\nchecker";

// The file that a check's command would run now, if it is named without a slash.
std::optional<std::filesystem::path> find_checker_on_path(const Check& check);

}  // namespace simclock::scenario

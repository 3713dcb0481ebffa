#pragma once

#include <filesystem>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// Reads `checks` into a scenario that has its metrics and processes. Commands are looked for beside `file`.
void read_checks(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                 Scenario& scenario);

}  // namespace simclock::scenario

#pragma once

#include <filesystem>

#include "scenario/document/field.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// Commands run beside `file`.
void read_metrics(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                  Scenario& scenario);

}  // namespace simclock::scenario

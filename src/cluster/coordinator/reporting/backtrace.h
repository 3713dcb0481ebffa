#pragma once

#include <filesystem>
#include <string>

#include "cluster/results/documents.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

// For a run's message: the stack of each crashed process of this guest, from the core files among its files, and how to
// open them. Empty if there is none. Libraries of the system are read from this machine.
std::string describe_crashes(const std::filesystem::path& results, const std::string& guest);

// Of the first guest that the reason names and that has any.
void add_backtraces(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results);

}  // namespace simclock::cluster

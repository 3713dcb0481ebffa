#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace simclock::cli {

// A copy that is made while a run ends may have its last summary beside earlier records and output. Throws if the
// folder fails its audit.
void require_results_of_completed_run(const std::filesystem::path& results);

// The first thing that the records or guests/ lack, or that has changed there.
std::optional<std::string> find_damage(const std::filesystem::path& results);

}  // namespace simclock::cli

#pragma once

// What makes many short runs on one machine cheap.

#include <filesystem>
#include <string>
#include <vector>

namespace simclock::study {

// For a run that shares programs and their translations with others through that folder.
std::vector<std::string> environment_of_branch(const std::filesystem::path& folder, bool is_warm_up);
// The same for one whose folder is thrown away, and which so syncs nothing.
std::vector<std::string> environment_of_trial(const std::filesystem::path& folder, bool is_warm_up);

// Before and after such runs, since that code is only for them.
void remove_shared_code(const std::filesystem::path& folder);

}  // namespace simclock::study

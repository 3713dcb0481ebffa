#pragma once

// records/verdict.json: which checks passed, so that the summary can be held against that with no command run again.

#include <filesystem>
#include <optional>
#include <string>

namespace simclock::records {

void keep_verdict(const std::filesystem::path& results, const std::string& summary_text);

// False too if the file is lost or damaged.
bool is_kept_as_passed(const std::filesystem::path& results, const std::string& check);

// For a run that has ended: how its summary's verdict differs, if it does. Throws DamagedRecords.
std::optional<std::string> find_other_verdict(const std::filesystem::path& results);

}  // namespace simclock::records

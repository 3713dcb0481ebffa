#pragma once

// records/outcome.json: what only the guests' last reports tell, so that the summary can be held against that.

#include <filesystem>
#include <optional>
#include <string>

namespace simclock::records {

void keep_outcome(const std::filesystem::path& results, const std::string& summary_text);

// How the summary differs, if it does. Releases up to 0.9.0 kept nothing. Throws DamagedRecords.
std::optional<std::string> find_other_outcome(const std::filesystem::path& results);

}  // namespace simclock::records

#pragma once

// records/outcome.json: what only the guests' last reports tell, so that the summary can be held against that.

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "base/packet.h"

namespace simclock::records {

void keep_outcome(const std::filesystem::path& results, const std::string& summary_text,
                  const std::set<GuestId>& finished);

// Those whose last lines are whole, with or without a newline. None before the run's end, or for releases up to 0.15.0
// until a `collect`. Throws DamagedRecords.
std::set<GuestId> finished_guests_kept(const std::filesystem::path& results);

// How the summary differs, if it does. Releases up to 0.9.0 kept nothing. Throws DamagedRecords.
std::optional<std::string> find_other_outcome(const std::filesystem::path& results);

}  // namespace simclock::records

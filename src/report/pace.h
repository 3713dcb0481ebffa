#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace simclock::report {

// From progress.jsonl: slowdown over virtual time, virtual time over wall time, and who held the clock back.
// Null if the file is not there.
nlohmann::json pace_figures(const std::filesystem::path& results);

}  // namespace simclock::report

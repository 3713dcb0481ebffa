#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cluster/protocol/ledger.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {

// A warm-up is a run on local agents that has stopped at its RunSettings::stop_at. This gives the local hosts of a new
// run their own links to its records and checkpoint, and returns what to found the new run on.
// Returns nothing, and leaves nothing, if the warm-up is unfinished or damaged, or is not the new run's own past.
std::optional<History> adopt_warm_up(const std::filesystem::path& warm_up, const std::filesystem::path& results,
                                     const std::string& run, const Setup& setup);

}  // namespace simclock::cluster

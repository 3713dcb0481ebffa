#pragma once

#include <filesystem>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// The sixth format kept a run's hosts and its custody in files beside the vote. This puts what they say into a ledger
// of that time. No later build can go on with such a run, so one that was left to its hosts counts as stopped.
void add_earlier_charter(Ledger& ledger, const std::filesystem::path& run_folder);

}  // namespace simclock::cluster

#pragma once

#include "cluster/coordinator/commands/commands.h"
#include "records/analysis/saved_run.h"

namespace simclock::profile {

// Runs `recorded` again as far as the span's end, into the new folder `invocation.results`, and returns the folder of
// the samples there. Throws InputError if that cannot be tried, and std::runtime_error if the replay is another run.
std::filesystem::path replay(const records::SavedRun& recorded, const scenario::Sampling& span,
                             cluster::Invocation invocation, cluster::RunSettings settings, uint32_t local_hosts);

}  // namespace simclock::profile

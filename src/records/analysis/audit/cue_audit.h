#pragma once

#include "records/analysis/audit/findings.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// In a complete run, each guest must have noted its events of the cues that the saved output gives. Its packets must
// also fit the network's events. Otherwise news was lost on its way. `run` must have its network. Throws
// DamagedRecords.
void check_cues(const SavedRun& run, Findings& findings);

}  // namespace simclock::records

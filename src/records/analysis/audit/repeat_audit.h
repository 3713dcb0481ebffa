#pragma once

#include "records/analysis/audit/findings.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// Where the tapes of two epochs cover the same time, they must have recorded the same. Otherwise the folder joins two
// histories. Throws DamagedRecords.
void check_repeats(const SavedRun& run, Findings& findings);

}  // namespace simclock::records

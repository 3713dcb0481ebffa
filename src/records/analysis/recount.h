#pragma once

#include "records/analysis/saved_run.h"
#include "records/store/totals.h"

namespace simclock::records {

// Of all that the folder shows, from its tapes. Throws DamagedRecords.
Totals recount(const SavedRun& run);

}  // namespace simclock::records

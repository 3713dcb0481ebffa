#pragma once

// Holds the rest of a results folder against its records.

#include <vector>

#include "records/analysis/audit/stream_audit.h"

namespace simclock::records {

void check_summary(const SavedRun& run, const Totals& recorded, Findings& findings);
void check_guest_folders(const SavedRun& run, const std::vector<GuestAudit>& guests, Findings& findings);

}  // namespace simclock::records

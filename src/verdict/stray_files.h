#pragma once

#include <optional>
#include <set>
#include <string>

#include "records/analysis/saved_run.h"

namespace simclock::verdict {

// Tells of a path in the working folder or a volume of one of those guests, where a check's command would not find
// what the guest has there.
std::optional<std::string> find_stray_file(const records::SavedRun& run, const scenario::Scenario& scenario,
                                           const std::set<GuestId>& guests);

}  // namespace simclock::verdict

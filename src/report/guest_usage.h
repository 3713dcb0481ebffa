#pragma once

#include <nlohmann/json_fwd.hpp>

#include "records/analysis/saved_run.h"

namespace simclock::report {

// Each guest's totals; and over time, the largest groups and the guests that used most of anything. Null for a run that
// recorded no usage.
nlohmann::json usage_figures(const records::SavedRun& run);

}  // namespace simclock::report

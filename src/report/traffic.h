#pragma once

#include <nlohmann/json_fwd.hpp>

#include "records/analysis/saved_run.h"

namespace simclock::report {

// Throughput, drops and round trips over virtual time, and each guest's share. Needs a trace.
nlohmann::json traffic_figures(const records::SavedRun& run);

}  // namespace simclock::report

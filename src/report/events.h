#pragma once

#include <nlohmann/json_fwd.hpp>

#include "records/analysis/saved_run.h"

namespace simclock::report {

// The scenario's faults that the run reached, in time order and in words. Needs the run's network.
nlohmann::json event_list(const records::SavedRun& run);

}  // namespace simclock::report

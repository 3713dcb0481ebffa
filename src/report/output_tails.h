#pragma once

#include <nlohmann/json_fwd.hpp>

#include "records/analysis/saved_run.h"

namespace simclock::report {

// Each guest's last lines: fewer of them in a large run, to keep the page small.
nlohmann::json output_tails(const records::SavedRun& run);

}  // namespace simclock::report

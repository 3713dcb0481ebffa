#pragma once

#include <nlohmann/json.hpp>

#include "records/analysis/missed_events.h"
#include "records/analysis/past_events.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// What summary.json must have under `events`, `corrupted`, `missed_events` and `events_after_end`, and among its
// `warnings`. `run` must have its network.
nlohmann::json event_account(const SavedRun& run, MissRule rule = MissRule::kTodays,
                             Wording wording = Wording::kTodays);

}  // namespace simclock::records

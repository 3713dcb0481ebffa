#pragma once

// Metrics over virtual time. A chart is of the whole run, so metrics that differ only in their spans share one.

#include <nlohmann/json_fwd.hpp>

#include "records/analysis/saved_run.h"
#include "report/study_report.h"

namespace simclock::report {

nlohmann::json metric_charts(const records::SavedRun& run);

// For the first few runs of the first few groups: each run's line and events, and each group's mean.
nlohmann::json metric_charts(const StudyTable& table, const std::filesystem::path& study_folder);

}  // namespace simclock::report

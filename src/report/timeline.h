#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "records/analysis/fault_spans.h"
#include "records/analysis/saved_run.h"
#include "verdict/failing_line.h"

namespace simclock::report {

// A lane for each guest, with its faults and when it printed; and the lines around the first failing one.
nlohmann::json timeline_figures(const records::SavedRun& run, std::span<const verdict::FailingLine> failing);

// As page/lanes.js draws it.
nlohmann::json bar_of(const records::FaultSpan& span, Instant end);

}  // namespace simclock::report

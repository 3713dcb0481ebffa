#pragma once

#include <optional>
#include <string>

#include "records/analysis/saved_run.h"

namespace simclock::verdict {

// Where a failure first showed. It is for people, and no verdict rests on it.
struct FailingLine {
  std::string check;  // Empty for the run's own failure.
  Instant at;
  GuestId guest = 0;
  std::string text;
};

// Of a check that has failed: the line that took its metric out of bounds, or else the metric's last; or its first
// broken assertion. Nothing for a command or a file, or if no line bears on it. `scenario` must be whole.
std::optional<FailingLine> failing_line_of(const scenario::Check& check, const scenario::Scenario& scenario,
                                           const records::SavedRun& run);

// Of a run that has ended for that reason, if it names a guest.
std::optional<FailingLine> failing_line_of(const std::string& reason, const records::SavedRun& run);

}  // namespace simclock::verdict

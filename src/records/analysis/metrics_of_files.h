#pragma once

// The metrics that rest on guests' files: those with a `file`, and those with a `command`.

#include "records/analysis/metrics.h"
#include "records/store/file_choice.h"

namespace simclock::records {

// As `measure`, which calls it.
void measure_files(const std::vector<scenario::Metric>& metrics, const SavedRun& run, const std::set<GuestId>& finished,
                   Measurements& measurements);

// For people: a file that the command of a check or a metric would not find, if there is one. `from` is empty for all.
std::optional<std::string> find_file_that_stayed(const SavedRun& run, const std::map<GuestId, LeftOut>& left_out,
                                                 const std::vector<GuestId>& from, std::string_view owner);

}  // namespace simclock::records

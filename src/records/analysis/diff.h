#pragma once

#include <string>

#include "records/analysis/saved_run.h"

namespace simclock::records {

struct Comparison {
  bool same = false;
  std::string text;  // For people: where the runs first part, if they do.
};

// Compares hashes to find the first interval that differs, and decodes only that.
Comparison compare_runs(const SavedRun& a, const SavedRun& b);

}  // namespace simclock::records

#pragma once

#include <string>
#include <vector>

#include "records/analysis/saved_run.h"

namespace simclock::records {

struct NearbyLine {
  Instant at;
  GuestId guest = 0;
  guest::OutputStream stream{};
  std::string text;  // Cut short if it is long.
};

// The last lines that guests printed up to an instant, and the first after it, in order.
std::vector<NearbyLine> lines_around(const SavedRun& run, Instant at, size_t before, size_t after);

}  // namespace simclock::records

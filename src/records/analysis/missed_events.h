#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "records/analysis/history.h"

namespace simclock::records {

// Each occurrence of an event counts once if it did not do all that it says. The end of a `for` is no occurrence.
struct MissedEvents {
  uint64_t count = 0;
  uint64_t after_end = 0;  // Of those, how many were still to come when the run ended.
  // They also tell of guests that were still waiting for their `after`.
  std::vector<std::string> warnings;
};
// Releases up to 0.16.0 took no notice of what a guest was given, but never ran with.
enum class MissRule : uint8_t { kTodays, kEarlier };
MissedEvents missed_events(const SavedRun& run, const History& history, MissRule rule);

}  // namespace simclock::records

#pragma once

#include <string>
#include <vector>

#include "events/picks.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// Whom each `last_printed` picked, worked out again from the saved output. Threads may share it.
events::Picks picks_of(const SavedRun& run);

// An event as it happened.
struct PastEvent {
  Instant at;
  std::string action;           // kill, start, pause, resume, signal, set, unset, partition, heal, link or nobody.
  std::vector<GuestId> guests;  // Of a partition, side after side.
  std::string text;
};

// In time order, up to `until`. The scenario must have its network.
std::vector<PastEvent> past_events(const scenario::Scenario& scenario, const events::Picks& picks, Instant until);

}  // namespace simclock::records

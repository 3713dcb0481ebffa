#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "events/decisions.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// Whom each `last_printed` picked and when each cue fell, worked out again from the saved output and the notes of the
// guests' inits. Threads may share it.
events::Decisions decisions_of(const SavedRun& run);

// An event as it happened.
struct PastEvent {
  Instant at;
  std::string action;           // As docs/events.md lists them.
  std::vector<GuestId> guests;  // Of a partition, side after side.
  std::string text;
  std::vector<std::vector<GuestId>> sides{};  // Of a partition.
};

// A bit that a `corrupt` event has flipped, counted from the file's start. Or else its wildcard, which matched nothing.
struct PastFlip {
  Instant at;
  GuestId guest = 0;
  std::string file;
  std::optional<uint64_t> bit;
};

// What the scenario alone does not tell of a run's events.
struct History {
  events::Decisions decisions;
  std::vector<PastEvent> restarts;
  std::vector<PastFlip> flips;  // In time order.
};
History history_of(const SavedRun& run);

// The cues that some event waited for in vain. The scenario must have its network.
std::set<scenario::CueId> unmet_whens(const scenario::Scenario& scenario, const events::Decisions& decisions);

// For people: who was still waiting at the run's end, and for what.
std::vector<std::string> open_waits(const scenario::Scenario& scenario, const events::Decisions& decisions,
                                    Instant end);

// In time order, up to `until`. The scenario must have its network.
std::vector<PastEvent> past_events(const scenario::Scenario& scenario, const History& history, Instant until);

}  // namespace simclock::records

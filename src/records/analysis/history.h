#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "events/decisions.h"
#include "events/outcome_note.h"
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

// A bit that a `corrupt` event has flipped, counted from the file's start.
struct PastFlip {
  Instant at;
  GuestId guest = 0;
  std::string file;
  uint64_t bit = 0;
};

// What an event did to one guest.
struct PastOutcome {
  GuestId guest = 0;
  scenario::GuestEvent event;  // With its instant, even if it has a cue.
  events::Outcome outcome = events::Outcome::kApplied;
};

// A `set` event has made a disk worse.
struct PastDiskFault {
  uint32_t occurrence = scenario::kNoOccurrence;
  std::string disk;  // Its name in `disks`, or empty.
  bool is_of_room = false;
  bool was_met = false;
};

// A `corrupt` event has flipped bits. Earlier releases did not note whether they were read, and so have none of these.
struct PastDamage {
  uint32_t occurrence = scenario::kNoOccurrence;
  bool was_read = false;
};

// What the scenario alone does not tell of a run's events.
struct History {
  events::Decisions decisions;
  std::vector<scenario::Occurrence> occurrences;
  std::vector<PastOutcome> outcomes;  // By guest.
  // The guest, and the cue and the rank of the EventPlace, of each event that has begun or has had its outcome.
  std::set<std::tuple<GuestId, scenario::CueId, uint32_t>> noted;
  std::vector<PastEvent> restarts;
  std::vector<PastFlip> flips;  // In time order.
  std::map<GuestId, std::vector<PastDiskFault>> disk_faults;
  std::map<GuestId, std::vector<PastDamage>> damage;
};
// `run` must have its network.
History history_of(const SavedRun& run);

}  // namespace simclock::records

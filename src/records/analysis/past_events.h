#pragma once

#include <vector>

#include "records/analysis/history.h"

namespace simclock::records {

using Sides = std::vector<std::vector<GuestId>>;

// Of each partition, as the network had them once the picks were made.
std::vector<Sides> sides_of_partitions(const scenario::Scenario& scenario, const events::Decisions& decisions);
bool parts_any_guests(const Sides& sides);

bool has_changed_its_guest(const scenario::Scenario& scenario, const PastOutcome& past);

// What was applied, in time order. `run` must have its network.
std::vector<PastEvent> past_events(const SavedRun& run, const History& history);

// Every guest hears of a kMove. This tells whether the address is its own.
bool is_own_move(const scenario::Scenario& scenario, const PastOutcome& past);

}  // namespace simclock::records

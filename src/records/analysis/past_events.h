#pragma once

#include <vector>

#include "records/analysis/history.h"

namespace simclock::records {

using Sides = std::vector<std::vector<GuestId>>;

// Of each partition, as the network had them once the picks were made.
std::vector<Sides> sides_of_partitions(const scenario::Scenario& scenario, const events::Decisions& decisions);
bool parts_any_guests(const Sides& sides);

bool has_changed_its_guest(const scenario::Scenario& scenario, const PastOutcome& past);

// Up to 0.17.0, the return of a guest's power was always called a start.
enum class Wording : uint8_t { kTodays, kEarlier };

// What was applied, in time order. `run` must have its network.
std::vector<PastEvent> past_events(const SavedRun& run, const History& history, Wording wording = Wording::kTodays);

// Every guest hears of a kMove. This tells whether the address is its own.
bool is_own_move(const scenario::Scenario& scenario, const PastOutcome& past);

}  // namespace simclock::records

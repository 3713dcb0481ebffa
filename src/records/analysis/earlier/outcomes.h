#pragma once

// Releases up to 0.9.0 saved neither the occurrences of events nor their outcomes.

#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "records/analysis/history.h"

namespace simclock::records::earlier {

// They noted only the wildcard of each `corrupt` that flipped nothing.
using Misses = std::set<std::tuple<GuestId, std::string, Instant>>;

// Takes each event as applied that the guest's state allowed.
void presume_outcomes(const SavedRun& run, const Misses& misses, History& history);

// Takes what is alike and due at one instant as one occurrence, and tells each outcome of its own.
void presume_occurrences(const scenario::Scenario& scenario, History& history);

}  // namespace simclock::records::earlier

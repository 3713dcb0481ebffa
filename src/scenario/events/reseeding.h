#pragma once

#include "scenario/scenario.h"

namespace simclock::scenario {

// Gives a scenario that has been read one more `reseed`, after all else that happens at that instant. Its `as_drawn`
// does not tell of that.
void add_reseed(Scenario& scenario, Instant at, uint64_t seed);

// Whether any link leaves anything to chance before an event has changed it.
bool links_draw_from_start(const Scenario& scenario);

// Puts the reseeds in time order, so that runs which differ only later give them the same numbers, and salts them.
void order_reseeds(Scenario& scenario);

}  // namespace simclock::scenario

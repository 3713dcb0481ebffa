#pragma once

#include "base/random.h"
#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// What an event's `upon` watches for, and how long after that it strikes. `as_drawn` gets all of that but its `by`.
Aim read_upon(const Field& event, Random& random, DocumentNode& as_drawn);

// Sets what the guest does, from the event's action. It leaves `for` and `set` to the caller.
void read_blow(const Field& event, const Field& action, Random& random, Aim& aim);

// Throws InputError if the guest cannot watch itself, or cannot make that change to itself.
void admit_aim(const Aim& aim, Scenario& scenario, GuestId id);

}  // namespace simclock::scenario

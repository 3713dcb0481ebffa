#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Whom an event names: these guests, and whomever these picks turn out to pick.
struct Targets {
  std::vector<GuestId> guests;
  std::vector<PickId> picks;
};

struct GuestAction {
  GuestEvent event;
  Targets targets;
  Field written;  // For messages only: its scope is gone.
};

// Fills in each guest's events. Where no pick can change it, kills or pauses that overlap are merged already.
// Throws InputError for a `start` or `resume` that has nothing to undo, and for a change that a guest cannot take.
void apply_guest_actions(std::vector<GuestAction> actions, Scenario& scenario);

}  // namespace simclock::scenario

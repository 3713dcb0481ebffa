#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

struct GuestAction {
  Instant at;
  GuestEvent::Kind kind = GuestEvent::Kind::kKill;
  std::vector<GuestId> guests;
  Field written;         // For messages only: its scope is gone.
  bool implied = false;  // The end of a `for`, rather than something that the user wrote.
};

// Fills in each guest's events. Overlapping kills or pauses merge, so a guest is never told what is already so.
// Throws InputError for a `start` or `resume` that has nothing to undo.
void apply_guest_actions(std::vector<GuestAction> actions, std::vector<Guest>& guests);

}  // namespace simclock::scenario

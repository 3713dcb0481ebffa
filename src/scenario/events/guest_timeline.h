#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Whom an event names: these guests, and whomever these picks turn out to pick.
struct Targets {
  std::vector<GuestId> guests;
  std::vector<PickId> picks;

  // With the pick that it hangs on, or kNoPick.
  template <class Visit>
  void for_each_candidate(const Scenario& scenario, Visit visit) const {
    for (const GuestId guest : guests) {
      visit(guest, picks.empty() ? kNoPick : picks.front());
    }
    for (const PickId pick : picks) {
      for (const GuestId guest : scenario.watches[scenario.picks[pick].watch].among) {
        if (!std::ranges::binary_search(guests, guest)) {
          visit(guest, pick);
        }
      }
    }
  }
};

struct GuestAction {
  GuestEvent event;
  Targets targets;
  Field written;                       // For messages only: its scope is gone.
  std::map<GuestId, uint32_t> values;  // If the event's differs from guest to guest.
  bool is_drawn = false;               // Its guests are; or anything of it, if it steps a clock.
};

// Adds to each guest's events. Where the run cannot change it, kills or pauses that overlap are merged already.
// Throws InputError for a `start` or `resume` that has nothing to undo, and for a change that a guest cannot take.
void apply_guest_actions(std::vector<GuestAction> actions, Scenario& scenario);

}  // namespace simclock::scenario

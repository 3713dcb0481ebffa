#pragma once

#include "base/random.h"
#include "scenario/document/node.h"
#include "scenario/events/fault_plan.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// One run's faults, as a list of events that leave nothing to chance. journal/decisions/search/drawing-faults.md has
// the reasons for the odds.
DocumentNode draw_faults(const FaultPlan& plan, const Scenario& scenario, const GuestList& guest_list, Random random);

}  // namespace simclock::scenario

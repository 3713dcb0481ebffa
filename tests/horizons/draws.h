#pragma once

#include <string>

#include "base/random.h"
#include "engine/planner.h"

namespace simclock::horizons {

// The text of a scenario of toy guests, near and far, with cues, picks, faults of links and background traffic.
std::string draw_scenario(Random& random);
engine::Plan draw_plan(const scenario::Scenario& scenario, Random& random);

}  // namespace simclock::horizons

#pragma once

#include "scenario/scenario.h"

namespace simclock::scenario {

// Looks for two guests that no path joins within the usual TTL. It is quick, and so may overlook some.
void warn_of_long_paths(Scenario& scenario);

}  // namespace simclock::scenario

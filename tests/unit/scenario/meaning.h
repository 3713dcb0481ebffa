#pragma once

#include "base/serialize.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// All but its own text, which keeps how and where it was written.
inline std::string meaning_of(Scenario scenario) {
  scenario.as_drawn.clear();
  return encode(scenario);
}

}  // namespace simclock::scenario

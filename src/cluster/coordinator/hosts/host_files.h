#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::cluster {

// The files that the scenario's programs will load from whichever host runs them, as far as this machine can tell:
// the programs that are not bundled, their interpreters, and the shared libraries of all of them.
std::vector<std::string> files_taken_from_hosts(const scenario::Scenario& scenario);

}  // namespace simclock::cluster

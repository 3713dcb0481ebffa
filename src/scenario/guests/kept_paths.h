#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// A pattern of `keep` is written for the paths that the guest sees. The results have volumes and second places under
// other names, so this gives the pattern itself, and then what it comes to under each of those.
std::vector<std::string> patterns_in_results(const std::string& pattern, const Guest& guest);

}  // namespace simclock::scenario

#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace simclock::report {

// An SVG picture of folded stacks, in which a click zooms in.
std::string flame_graph(const std::string& title, const std::map<std::string, Duration>& stacks);

}  // namespace simclock::report

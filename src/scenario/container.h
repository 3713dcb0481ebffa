#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/fields.h"

namespace simclock::scenario {

// The names that only some guests can resolve, as on Docker's networks. They do not limit where packets go.
struct ScopedNames {
  // Each network that the guest is on, with its names there. Its own questions try them in this order.
  std::vector<std::pair<std::string, std::vector<std::string>>> networks;
  // Each name that it alone resolves, with the guest's name or alias that this stands for.
  std::vector<std::pair<std::string, std::string>> links;
  SIMCLOCK_FIELDS(networks, links)
};

// What a Compose service has beyond other guests. All its processes end with its program, and its folders in memory
// are empty whenever that starts.
struct Container {
  ScopedNames names;
  std::vector<std::string> unset;  // Variables that its image does not give it.
  SIMCLOCK_FIELDS(names, unset)
};

}  // namespace simclock::scenario

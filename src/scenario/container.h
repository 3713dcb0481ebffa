#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/fields.h"

namespace simclock::scenario {

// The names that only some guests can resolve, as on Docker's networks.
struct ScopedNames {
  // Each network that the guest is on, with its names there. Its own questions try them in this order.
  std::vector<std::pair<std::string, std::vector<std::string>>> networks;
  // Each name that it alone resolves, with the guest's name or alias that this stands for.
  std::vector<std::pair<std::string, std::string>> links;
  SIMCLOCK_FIELDS(networks, links)
};

// Of two guests' networks. A guest that is on none reaches all.
template <class Networks, class Key = std::identity>
bool are_apart(const Networks& one, const Networks& other, Key key = {}) {
  return !one.empty() && !other.empty() && std::ranges::find_first_of(one, other, {}, key, key) == one.end();
}

struct ResourceLimit {
  static constexpr uint64_t kMostOpenFiles = 1 << 20;  // Linux's fs.nr_open.

  int resource = 0;  // As setrlimit takes them.
  uint64_t soft = 0;
  uint64_t hard = 0;
  SIMCLOCK_FIELDS(resource, soft, hard)
};

// What each of a container's programs starts with.
struct Bounds {
  std::vector<ResourceLimit> limits;
  uint64_t dropped_capabilities = 0;
  SIMCLOCK_FIELDS(limits, dropped_capabilities)
};

// What a Compose service has beyond other guests. All its processes end with its program, and its folders in memory
// are empty whenever that starts.
struct Container {
  ScopedNames names;
  std::vector<std::string> unset;  // Variables that its image does not give it.
  Bounds bounds;
  uint32_t most_tasks = 0;      // Its threads and zombies together. 0 is no limit.
  bool has_open_input = false;  // Its program's input is then silent for ever, where it would be at its end.
  SIMCLOCK_FIELDS(names, unset, SinceFormat(9, bounds), SinceFormat(9, most_tasks), SinceFormat(9, has_open_input))
};

}  // namespace simclock::scenario

#include "scenario/network/long_paths.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace simclock::scenario {
namespace {

constexpr uint8_t kTooManyRouters = 64;

// For each router, the fewest on a path to it, with both ends, up to too many.
std::vector<uint8_t> routers_from(RouterId start, const Network& network) {
  std::vector<uint8_t> counts(network.routers.size(), kTooManyRouters);
  counts[start] = 1;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const Link& link : network.links) {
      const auto [near, far] = counts[link.a] < counts[link.b] ? std::pair(link.a, link.b) : std::pair(link.b, link.a);
      if (counts[near] + 1 < counts[far]) {
        counts[far] = counts[near] + 1;
        has_changed = true;
      }
    }
  }
  return counts;
}

}  // namespace

void warn_of_long_paths(Scenario& scenario) {
  if (scenario.network.long_paths || scenario.network.routers.size() < kTooManyRouters || scenario.guests.empty()) {
    return;
  }
  // The guest that is furthest from any one is usually an end of the longest path.
  const Guest* from = &scenario.guests.front();
  for (int sweep = 0; sweep < 2; ++sweep) {
    const std::vector<uint8_t> counts = routers_from(from->router, scenario.network);
    const Guest& to =
        *std::ranges::max_element(scenario.guests, {}, [&](const Guest& guest) { return counts[guest.router]; });
    if (counts[to.router] == kTooManyRouters) {
      scenario.warnings.push_back(
          fmt::format("no path of under {} routers joins {} and {}, and a packet's usual TTL lasts no further; "
                      "`long_paths: true` under `network` lets it",
                      kTooManyRouters, from->name, to.name));
      return;
    }
    from = &to;
  }
}

}  // namespace simclock::scenario

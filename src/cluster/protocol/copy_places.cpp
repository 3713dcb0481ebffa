#include "cluster/protocol/copy_places.h"

#include <algorithm>
#include <tuple>

namespace simclock::cluster {

std::optional<HostId> next_keeper(const Roster& roster, const CopyChoice& choice) {
  const int64_t hosts = roster.numbers_in_use();
  const int64_t far = (hosts + 2) / 3;
  const auto steps = [&](HostId from, HostId to) { return (hosts + to - from) % hosts; };
  const auto merit = [&](HostId host) {
    bool is_elsewhere = true;
    int64_t distance = hosts;
    for (const HostId keeper : choice.keepers) {
      is_elsewhere &= roster.machine_of(keeper) != roster.machine_of(host);
      distance = std::min({distance, steps(keeper, host), steps(host, keeper)});
    }
    // The last two send a host's copies to one partner, so that few pairs of hosts have both copies of anything.
    return std::tuple(is_elsewhere, choice.roomy.contains(host), std::min(distance, far), choice.convenience(host),
                      distance, -steps(*choice.keepers.begin(), host));
  };
  std::vector<HostId> others;
  std::ranges::set_difference(choice.candidates, choice.keepers, std::back_inserter(others));
  return others.empty() ? std::nullopt : std::optional(std::ranges::max(others, {}, merit));
}

}  // namespace simclock::cluster

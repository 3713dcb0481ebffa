#include "cluster/protocol/copy_places.h"

#include <algorithm>
#include <tuple>

namespace simclock::cluster {

std::optional<HostId> next_keeper(const Roster& roster, const CopyChoice& choice) {
  const int64_t hosts = roster.numbers_in_use();
  const int64_t far = (hosts + 2) / 3;
  const auto steps = [&](HostId from, HostId to) { return (hosts + to - from) % hosts; };
  const auto merit = [&](HostId host) {
    int64_t in_its_rack = 0;
    bool is_elsewhere = true;
    int64_t distance = hosts;
    for (const HostId keeper : choice.keepers) {
      in_its_rack += roster.share_a_rack(keeper, host) ? 1 : 0;
      is_elsewhere &= roster.machine_of(keeper) != roster.machine_of(host);
      distance = std::min({distance, steps(keeper, host), steps(host, keeper)});
    }
    // The last two send a host's copies to one partner, so that few pairs of hosts have both copies of anything.
    return std::tuple(-in_its_rack, is_elsewhere, choice.roomy.contains(host),
                      roster.of(host).rack.empty() ? std::min(distance, far) : far, choice.convenience(host), distance,
                      -steps(*choice.keepers.begin(), host));
  };
  std::vector<HostId> others;
  std::ranges::set_difference(choice.candidates, choice.keepers, std::back_inserter(others));
  return others.empty() ? std::nullopt : std::optional(std::ranges::max(others, {}, merit));
}

bool would_spread_copies(const Roster& roster, const Hosts& members, HostId newcomer, size_t copies) {
  const auto brings_another = [&](const auto& place_of) {
    std::set<decltype(place_of(newcomer))> places;
    std::ranges::transform(members, std::inserter(places, places.end()), place_of);
    return places.size() < copies && !places.contains(place_of(newcomer));
  };
  return brings_another([&](HostId host) { return roster.machine_of(host); }) || members.size() < copies ||
         brings_another(
             [&](HostId host) { return std::pair(roster.of(host).rack, roster.of(host).rack.empty() ? host : 0); });
}

}  // namespace simclock::cluster

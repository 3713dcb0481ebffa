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

Spread spread_of(const Roster& roster, const Hosts& hosts, size_t copies) {
  std::set<std::pair<std::string_view, HostId>> racks;
  std::set<uint32_t> machines;
  for (const HostId host : hosts) {
    const HostStanding& its = roster.of(host);
    racks.emplace(its.rack, its.rack.empty() ? host : 0);
    machines.insert(its.machine);
  }
  return {std::min(hosts.size(), copies), std::min(racks.size(), copies), std::min(machines.size(), copies)};
}

}  // namespace simclock::cluster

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
    const bool brings_a_rack = in_its_rack == 0 && !roster.of(host).rack.empty();
    return std::tuple(brings_a_rack, -in_its_rack, is_elsewhere, choice.roomy.contains(host),
                      roster.of(host).rack.empty() ? std::min(distance, far) : far, choice.convenience(host), distance,
                      -steps(*choice.keepers.begin(), host));
  };
  std::vector<HostId> others;
  std::ranges::set_difference(choice.candidates, choice.keepers, std::back_inserter(others));
  return others.empty() ? std::nullopt : std::optional(std::ranges::max(others, {}, merit));
}

Spread spread_of(const Roster& roster, const Hosts& hosts, size_t copies) {
  std::set<std::string_view> named;
  std::set<uint32_t> machines;
  for (const HostId host : hosts) {
    const HostStanding& its = roster.of(host);
    named.insert(its.rack);
    machines.insert(its.machine);
  }
  const size_t racks = roster.has_racks() ? named.size() - (named.size() > 1 ? named.count("") : 0) : hosts.size();
  return {std::min(hosts.size(), copies), std::min(racks, copies), std::min(machines.size(), copies)};
}

std::optional<HostId> extra_keeper(const Roster& roster, const CopyChoice& choice, size_t copies) {
  const auto is_unsure = [&](HostId host) { return roster.of(host).rack.empty(); };
  if (!roster.has_racks() || std::ranges::none_of(choice.keepers, is_unsure)) {
    return std::nullopt;
  }
  const std::optional<HostId> next = next_keeper(roster, choice);
  Hosts more = choice.keepers;
  more.insert(next.value_or(*more.begin()));
  return spread_of(roster, more, copies).racks > spread_of(roster, choice.keepers, copies).racks ? next : std::nullopt;
}

}  // namespace simclock::cluster

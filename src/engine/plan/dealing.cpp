#include "engine/plan/dealing.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace simclock::engine {
namespace {

// Of a host's share of all bytes. Smaller groups fit in anywhere, so they can keep their order.
constexpr double kLargeGroup = 0.25;

// Pinned groups first, then the large ones from the largest down, and then the rest in the row's order.
std::vector<size_t> dealing_order(const std::vector<Group>& groups, size_t hosts) {
  const auto bytes_of = [](const Group& group) { return group.party.size.memory_bytes + group.party.size.file_bytes; };
  const double all_bytes = std::transform_reduce(groups.begin(), groups.end(), 0.0, std::plus{}, bytes_of);
  std::vector<size_t> order(groups.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](size_t at) {
    const double share = bytes_of(groups[at]) * hosts / (all_bytes + 1);
    return std::pair(groups[at].pin.has_value(), static_cast<int>(share / kLargeGroup));
  });
  return order;
}

}  // namespace

std::vector<uint32_t> deal(const std::vector<Group>& groups, const std::vector<ChosenHost>& hosts,
                           const PlanRequest& request, DealingLimits limits) {
  double all_load = 0;
  double all_strength = 0;
  std::ranges::for_each(groups, [&](const Group& group) { all_load += group.load; });
  std::ranges::for_each(hosts, [&](const ChosenHost& host) { all_strength += host.cores * host.speed; });
  Room room(request);
  std::vector<double> loads(hosts.size());
  std::vector<uint32_t> positions(hosts.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::vector<uint32_t> seats(groups.size());
  std::optional<uint32_t> last;
  for (const size_t at : dealing_order(groups, hosts.size())) {
    const Group& group = groups[at];
    const auto objection = [&](uint32_t host) {
      const uint32_t index = hosts[host].index;
      const double fill = std::max(room.fill_with(index, group.party),
                                   limits.counts_checkpoints ? room.checkpoint_fill_with(index, group.party) : 0);
      const double fair_load = all_load * hosts[host].cores * hosts[host].speed / all_strength;
      const bool has_time = loads[host] == 0 || loads[host] + group.load <= limits.load * fair_load;
      if (group.pin == host && fill <= kFullHost) {
        return std::tuple(0, uint64_t{0}, false, fill);
      }
      return has_time && fill <= limits.fill
                 ? std::tuple(1, room.bytes_to_fetch(hosts[host].index, group.party), host != last, fill)
                 : std::tuple(2, uint64_t{0}, false, fill);
    };
    const uint32_t host = seats[at] = std::ranges::min(positions, {}, objection);
    room.seat(hosts[host].index, group.party);
    loads[host] += group.load;
    last = host;
  }
  return seats;
}

}  // namespace simclock::engine

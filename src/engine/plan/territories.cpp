#include "engine/plan/territories.h"

#include <algorithm>

#include "base/hash.h"
#include "network/port_id.h"

namespace simclock::engine {
namespace {

using Stretch = Territory::Stretch;

constexpr size_t kMostStretches = 16;

std::vector<Stretch> with_narrow_gaps_closed(std::vector<Stretch> stretches) {
  if (stretches.size() <= kMostStretches) {
    return stretches;
  }
  std::vector<uint32_t> gaps;
  for (size_t next = 1; next < stretches.size(); ++next) {
    gaps.push_back(stretches[next].first - stretches[next - 1].second);
  }
  const auto widest_closed = gaps.begin() + kMostStretches - 1;
  std::ranges::nth_element(gaps, widest_closed, std::greater{});
  std::vector<Stretch> joined;
  for (const Stretch& stretch : stretches) {
    if (joined.empty() || stretch.first - joined.back().second > *widest_closed) {
      joined.push_back(stretch);
    }
    joined.back().second = stretch.second;
  }
  return joined;
}

}  // namespace

std::vector<Territory> find_territories(const scenario::Scenario& scenario, const network::GuestOrder& order,
                                        const std::vector<PortPlace>& ports, size_t worker_count) {
  std::vector<Territory> territories(worker_count, {.stretches = {}});
  const auto add = [&](network::PortId port, uint32_t place) {
    if (ports[port].worker == kNoWorker) {
      return;
    }
    auto& [stretches, hash, greatest_offset] = territories[ports[port].worker];
    if (stretches.empty() || stretches.back().second < place) {
      stretches.emplace_back(place, place);
    }
    stretches.back().second = place + 1;
    hash = mix64(mix64(hash + port + 1) + ports[port].offset.count());
    greatest_offset = std::max(greatest_offset, ports[port].offset);
  };
  const network::PortNumbering numbering(scenario);
  for (network::PortId port = 0; !numbering.is_access(port); ++port) {
    add(port, port);
  }
  for (uint32_t place = numbering.uplink(0); const GuestId guest : order.guests) {
    add(numbering.uplink(guest), place);
    add(numbering.downlink(guest), place++);
  }
  for (Territory& territory : territories) {
    territory.stretches = with_narrow_gaps_closed(std::move(territory.stretches));
  }
  return territories;
}

}  // namespace simclock::engine

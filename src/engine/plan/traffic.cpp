#include "engine/plan/traffic.h"

#include "base/random.h"
#include "engine/plan/cost_model.h"

namespace simclock::engine {
namespace {

constexpr size_t kSamplesOfAGuest = 32;
// Experiments larger than this are mostly made of cells that keep to themselves.
constexpr size_t kMostPeers = 2000;
constexpr size_t kMostHopsSampled = 1'000'000;
// Spread over all ports, so that those which the sample missed, or which only a failure brings into use, count too.
constexpr double kUnforeseenShare = 0.05;

struct Sample {
  size_t packets = 0;
  std::vector<uint32_t> hops;  // By port.
};

Sample sample_routes(const scenario::Scenario& scenario, const network::GuestOrder& order,
                     const network::RouteTable& routes) {
  const network::PortNumbering numbering(scenario);
  const size_t guests = order.guests.size();
  Random random(0, "traffic");
  Sample sample{.hops = std::vector<uint32_t>(numbering.count())};
  for (size_t hops = 0; sample.packets < guests * kSamplesOfAGuest && hops < kMostHopsSampled; ++sample.packets) {
    const network::Rank source = random.below(guests);
    const network::Rank step = 1 + random.below(std::min(guests, kMostPeers) / 2);
    const network::Rank destination = (source + (random.chance(0.5) ? step : guests - step)) % guests;
    PortId port = numbering.uplink(order.guests[source]);
    for (++sample.hops[port]; !numbering.is_downlink(port); ++sample.hops[port], ++hops) {
      const auto equal = routes.choices(numbering.far_router(port), network::kAllLinksUp, destination);
      port = equal[random.below(equal.size())];
    }
  }
  return sample;
}

// By port: how many ports can come before it.
std::vector<uint32_t> count_feeders(const TurnGraph& turns) {
  std::vector<uint32_t> feeders(turns.port_count());
  for (const PortId port : turns.used_ports()) {
    std::ranges::for_each(turns.after(port), [&](PortId next) { ++feeders[next]; });
  }
  return feeders;
}

}  // namespace

Traffic::Traffic(const scenario::Scenario& scenario, const network::GuestOrder& order,
                 const network::RouteTable& routes, const TurnGraph& turns)
    : shares_(turns.port_count()) {
  if (order.guests.size() < 2) {
    return;
  }
  const Sample sample = sample_routes(scenario, order, routes);
  const std::vector<uint32_t> feeders = count_feeders(turns);
  const auto seconds_at = [&](PortId port) {
    return (feeders[port] > 1 ? cost::kMergingHopSeconds : cost::kPassingHopSeconds) * sample.hops[port] /
           sample.packets;
  };
  const std::vector<PortId>& used = turns.used_ports();
  std::ranges::for_each(used, [&](PortId port) { hop_seconds_ += seconds_at(port); });
  for (const PortId port : used) {
    shares_[port] = seconds_at(port) / hop_seconds_ * (1 - kUnforeseenShare) + kUnforeseenShare / used.size();
  }
}

}  // namespace simclock::engine

#include "engine/plan/traffic.h"

#include "base/random.h"

namespace simclock::engine {
namespace {

constexpr size_t kSamplesOfAGuest = 32;
// Experiments larger than this are mostly made of cells that keep to themselves.
constexpr size_t kMostPeers = 2000;
constexpr size_t kMostHopsSampled = 1'000'000;
// Spread over all ports, so that those which the sample missed, or which only a failure brings into use, count too.
constexpr double kUnforeseenShare = 0.05;

}  // namespace

Traffic::Traffic(const scenario::Scenario& scenario, const network::GuestOrder& order,
                 const network::RouteTable& routes, const TurnGraph& turns)
    : shares_(turns.port_count()) {
  const network::PortNumbering numbering(scenario);
  const size_t guests = order.guests.size();
  if (guests < 2) {
    return;
  }
  Random random(0, "traffic");
  size_t packets = 0;
  size_t hops = 0;
  for (; packets < guests * kSamplesOfAGuest && hops < kMostHopsSampled; ++packets) {
    const network::Rank source = random.below(guests);
    const network::Rank step = 1 + random.below(std::min(guests / 2, kMostPeers / 2));
    const network::Rank destination = (source + (random.chance(0.5) ? step : guests - step)) % guests;
    PortId port = numbering.uplink(order.guests[source]);
    for (++shares_[port], ++hops; !numbering.is_downlink(port); ++shares_[port], ++hops) {
      const auto equal = routes.choices(numbering.far_router(port), network::kAllLinksUp, destination);
      port = equal[random.below(equal.size())];
    }
  }
  hops_ = static_cast<double>(hops) / packets;
  for (const PortId port : turns.used_ports()) {
    shares_[port] = shares_[port] * (1 - kUnforeseenShare) / hops + kUnforeseenShare / turns.used_ports().size();
  }
}

}  // namespace simclock::engine

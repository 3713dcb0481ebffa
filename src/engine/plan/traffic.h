#pragma once

#include <vector>

#include "engine/plan/turn_graph.h"

namespace simclock::engine {

// Where packets are expected to go. Who will talk to whom is not known, so it follows a sample of packets between
// guests drawn at random.
class Traffic {
 public:
  Traffic(const scenario::Scenario& scenario, const network::GuestOrder& order, const network::RouteTable& routes,
          const TurnGraph& turns);

  // The ports that a packet crosses, on average.
  [[nodiscard]] double hops() const { return hops_; }
  // The port's share of all hops.
  [[nodiscard]] double share(PortId port) const { return shares_[port]; }

 private:
  double hops_ = 0;
  std::vector<float> shares_;
};

}  // namespace simclock::engine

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

  // What all of a packet's hops cost, on average.
  [[nodiscard]] double hop_seconds() const { return hop_seconds_; }
  // The port's share of that.
  [[nodiscard]] double share(PortId port) const { return shares_[port]; }

 private:
  double hop_seconds_ = 0;
  std::vector<float> shares_;
};

}  // namespace simclock::engine

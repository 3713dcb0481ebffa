#pragma once

#include <map>

#include "events/decisions.h"
#include "network/port_id.h"
#include "scenario/scenario.h"

namespace simclock::report {

// The share of each port's bandwidth that background traffic asks for. No sample has it, since it is drawn only when a
// guest's packet comes, so it is taken from the scenario's rates.
class BackgroundUse {
 public:
  using Shares = std::map<Instant, double>;  // From each instant on. Over 1 if it is more than the link can send.

  // The scenario must have its network.
  BackgroundUse(const scenario::Scenario& scenario, const events::Decisions& decisions);

  // Only those that have any.
  [[nodiscard]] const std::map<network::PortId, Shares>& ports() const { return ports_; }
  [[nodiscard]] double mean(network::PortId port, Instant from, Instant until) const;

 private:
  std::map<network::PortId, Shares> ports_;
};

}  // namespace simclock::report

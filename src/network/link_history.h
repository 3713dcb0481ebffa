#pragma once

#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "network/access_link.h"
#include "network/background.h"
#include "network/port_id.h"

namespace simclock::network {

// Every state that the scenario's events will ever give each link.
class LinkHistory {
 public:
  explicit LinkHistory(const scenario::Scenario& scenario);

  // Guests with the same access link share one copy, so that it stays in the cache.
  [[nodiscard]] const scenario::LinkSpec& first_spec(PortId port) const;
  // In time order.
  [[nodiscard]] std::span<const scenario::LinkChange> changes(PortId port) const;
  // Null if it has none.
  [[nodiscard]] const BackgroundRates* background(PortId port) const;
  // Null unless it is part of an access link that events change.
  [[nodiscard]] std::unique_ptr<AccessLink> changing_access(PortId port, const events::Decisions& decisions) const;

  // No packet ever gets from this port's queue to the far end sooner. At least 1 ns.
  [[nodiscard]] Duration least_delay(PortId port) const;

 private:
  const scenario::Scenario& scenario_;
  PortNumbering numbering_;
  std::vector<const scenario::LinkSpec*> access_specs_;
  std::unordered_map<scenario::LinkId, std::vector<scenario::LinkChange>> changes_;
  std::unordered_map<PortId, BackgroundRates> background_;
};

}  // namespace simclock::network

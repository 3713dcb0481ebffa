#pragma once

#include <cstdint>
#include <string>

#include "scenario/scenario.h"

namespace simclock::network {

// An output port. Link n has ports 2n (a to b) and 2n+1 (b to a); each guest's access link follows, uplink first.
using PortId = uint32_t;

class PortNumbering {
 public:
  explicit PortNumbering(const scenario::Scenario& scenario)
      : scenario_(scenario), first_access_(2 * scenario.network.links.size()) {}

  [[nodiscard]] size_t count() const { return first_access_ + 2 * scenario_.guests.size(); }
  [[nodiscard]] PortId uplink(GuestId guest) const { return first_access_ + 2 * guest; }
  [[nodiscard]] PortId downlink(GuestId guest) const { return uplink(guest) + 1; }
  [[nodiscard]] bool is_access(PortId port) const { return port >= first_access_; }
  [[nodiscard]] bool is_uplink(PortId port) const { return is_access(port) && port % 2 == 0; }
  [[nodiscard]] bool is_downlink(PortId port) const { return is_access(port) && port % 2 == 1; }
  [[nodiscard]] GuestId guest_of(PortId access_port) const { return (access_port - first_access_) / 2; }

  // The router that a port sends to. A downlink has none.
  [[nodiscard]] scenario::RouterId far_router(PortId port) const {
    if (is_access(port)) {
      return scenario_.guests[guest_of(port)].router;
    }
    const auto& link = scenario_.network.links[port / 2];
    return port % 2 == 0 ? link.b : link.a;
  }

  // As it is at the start.
  [[nodiscard]] const scenario::LinkSpec& spec(PortId port) const {
    const auto& network = scenario_.network;
    if (is_uplink(port)) {
      return scenario_.guests[guest_of(port)].uplink();
    }
    return is_access(port) ? scenario_.guests[guest_of(port)].access
                           : network.spec_towards(network.links[port / 2].spec, port);
  }

  // The guest or router that a port sends to. Its sender is far_name(port ^ 1).
  [[nodiscard]] const std::string& far_name(PortId port) const {
    return is_downlink(port) ? scenario_.guests[guest_of(port)].name : scenario_.network.routers[far_router(port)];
  }
  // Parallel links share their ends' names, so those between routers add their number.
  [[nodiscard]] std::string unique_name(PortId port) const {
    return far_name(port ^ 1) + ">" + far_name(port) + (is_access(port) ? "" : "#" + std::to_string(port / 2));
  }

 private:
  const scenario::Scenario& scenario_;
  PortId first_access_;
};

}  // namespace simclock::network

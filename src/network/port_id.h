#pragma once

#include <cstdint>
#include <string>

#include "scenario/cards.h"

namespace simclock::network {

// An output port. Link n has ports 2n (a to b) and 2n+1 (b to a); each card's access link follows, uplink first.
using PortId = uint32_t;
using scenario::CardId;

class PortNumbering {
 public:
  explicit PortNumbering(const scenario::Scenario& scenario)
      : scenario_(scenario), cards_(scenario), first_access_(2 * scenario.network.links.size()) {}

  [[nodiscard]] size_t count() const { return first_access_ + 2 * cards_.count(); }
  [[nodiscard]] const scenario::Cards& cards() const { return cards_; }
  [[nodiscard]] PortId uplink(CardId card) const { return first_access_ + 2 * card; }
  [[nodiscard]] PortId downlink(CardId card) const { return uplink(card) + 1; }
  [[nodiscard]] bool is_access(PortId port) const { return port >= first_access_; }
  [[nodiscard]] bool is_uplink(PortId port) const { return is_access(port) && port % 2 == 0; }
  [[nodiscard]] bool is_downlink(PortId port) const { return is_access(port) && port % 2 == 1; }
  [[nodiscard]] CardId card_of(PortId access_port) const { return (access_port - first_access_) / 2; }
  [[nodiscard]] GuestId guest_of(PortId access_port) const { return cards_.guest_of(card_of(access_port)); }

  // The router that a port sends to. A downlink has none.
  [[nodiscard]] scenario::RouterId far_router(PortId port) const {
    if (is_access(port)) {
      return cards_.router_of(card_of(port));
    }
    const auto& link = scenario_.network.links[port / 2];
    return port % 2 == 0 ? link.b : link.a;
  }

  // As it is at the start.
  [[nodiscard]] const scenario::LinkSpec& spec(PortId port) const {
    const auto& network = scenario_.network;
    if (is_uplink(port)) {
      return cards_.uplink(card_of(port));
    }
    return is_access(port) ? cards_.downlink(card_of(port)) : network.spec_towards(network.links[port / 2].spec, port);
  }

  // The card or router that a port sends to. Its sender is far_name(port ^ 1).
  [[nodiscard]] const std::string& far_name(PortId port) const {
    return is_downlink(port) ? cards_.name_of(card_of(port)) : scenario_.network.routers[far_router(port)];
  }
  // Parallel links share their ends' names, so those between routers add their number.
  [[nodiscard]] std::string unique_name(PortId port) const {
    return far_name(port ^ 1) + ">" + far_name(port) + (is_access(port) ? "" : "#" + std::to_string(port / 2));
  }

 private:
  const scenario::Scenario& scenario_;
  scenario::Cards cards_;
  PortId first_access_;
};

}  // namespace simclock::network

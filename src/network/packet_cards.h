#pragma once

#include <netinet/ip.h>

#include <utility>

#include "scenario/cards.h"

namespace simclock::network {

// The cards by which a packet leaves and arrives. Its destination address decides both. Throws std::bad_optional_access
// if either guest is not on that subnet.
inline std::pair<scenario::CardId, scenario::CardId> cards_of(const scenario::Cards& cards, GuestId source,
                                                              GuestId destination, ByteView packet) {
  const Ipv4Address address{ntohl(load<iphdr>(packet.data()).daddr)};
  return {cards.for_address(source, address).value(), cards.for_address(destination, address).value()};
}

}  // namespace simclock::network

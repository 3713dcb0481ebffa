#include "base/packet.h"

#include <arpa/inet.h>

#include <array>

namespace simclock {

std::string Ipv4Address::text() const {
  const in_addr address{htonl(value)};
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

std::string_view name_of(Fate fate) {
  static constexpr std::array<std::string_view, 11> kNames = {"delivered",    "in_flight",   "queue_full", "loss",
                                                              "link_down",    "no_route",    "partition",  "guest_off",
                                                              "guest_paused", "ttl_expired", "sender_off"};
  return kNames.at(static_cast<size_t>(fate));
}

}  // namespace simclock

#pragma once

#include <netinet/in.h>
#include <netinet/ip.h>

#include <optional>

#include "base/bytes.h"

namespace simclock::network {

struct PacketPorts {
  uint16_t source = 0;
  uint16_t destination = 0;
};

// Of TCP and UDP. Of a fragmented datagram, only the first fragment has them.
inline std::optional<PacketPorts> ports_of(ByteView packet) {
  const auto header = load<iphdr>(packet.data());
  const size_t at = size_t{header.ihl} * 4;
  if ((header.protocol != IPPROTO_TCP && header.protocol != IPPROTO_UDP) ||
      (ntohs(header.frag_off) & IP_OFFMASK) != 0 || packet.size() < at + sizeof(PacketPorts)) {
    return std::nullopt;
  }
  const auto ports = load<PacketPorts>(packet.data() + at);
  return PacketPorts{ntohs(ports.source), ntohs(ports.destination)};
}

}  // namespace simclock::network

#pragma once

#include <netinet/in.h>

#include <cstdint>

#include "base/packet.h"
#include "guest/kernel/net/socket/socket_address.h"

namespace simclock::kernel {

struct InetAddress {
  Ipv4Address host;
  uint16_t port = 0;

  static Result<InetAddress> from(const SocketAddress& address) {
    const auto wire = TRY(address.as<sockaddr_in>());
    if (wire.sin_family != AF_INET && wire.sin_family != AF_UNSPEC) {
      return Errno{EAFNOSUPPORT};
    }
    return InetAddress{{ntohl(wire.sin_addr.s_addr)}, ntohs(wire.sin_port)};
  }

  [[nodiscard]] sockaddr_in to_sockaddr() const { return {AF_INET, htons(port), {htonl(host.value)}}; }
  [[nodiscard]] SocketAddress to_socket_address() const { return SocketAddress(bytes_of(to_sockaddr())); }
  [[nodiscard]] uint64_t packed() const { return uint64_t{host.value} << 16 | port; }
  bool operator==(const InetAddress&) const = default;
};

// A packet's two ends, as this guest sees them.
struct Flow {
  InetAddress local;
  InetAddress remote;

  bool operator==(const Flow&) const = default;
};

}  // namespace simclock::kernel

#pragma once

// The stack knows only IPv4 addresses. An AF_INET6 socket names them as ::ffff:A.B.C.D, and ::1 is one of them too.

#include <netinet/in.h>

#include <cstdint>

#include "base/packet.h"
#include "base/result.h"

namespace simclock::kernel {

class SocketAddress;

// What stands for ::1. It is the loopback network's own number, which programs have no use for.
inline constexpr Ipv4Address kIpv6Loopback{0x7f000000};

enum class IpVersions : uint8_t { kNone, k4, k6, kBoth };

constexpr IpVersions common(IpVersions first, IpVersions second) {
  return IpVersions{static_cast<uint8_t>(static_cast<uint8_t>(first) & static_cast<uint8_t>(second))};
}
constexpr bool overlap(IpVersions first, IpVersions second) { return common(first, second) != IpVersions::kNone; }
constexpr IpVersions version_of(Ipv4Address host) { return host == kIpv6Loopback ? IpVersions::k6 : IpVersions::k4; }

// kAnyAddress gives ::.
in6_addr to_ipv6(Ipv4Address host);

struct InetAddress {
  Ipv4Address host;
  uint16_t port = 0;

  [[nodiscard]] SocketAddress to_socket_address(sa_family_t family) const;
  [[nodiscard]] uint64_t packed() const { return uint64_t{host.value} << 16 | port; }
  bool operator==(const InetAddress&) const = default;
};

// An address as a program gave it.
struct GivenAddress : InetAddress {
  // Both for ::, and none for an address that no guest can have.
  IpVersions versions = IpVersions::kNone;

  static Result<GivenAddress> from(const SocketAddress& address, sa_family_t family);
  static GivenAddress from(in_addr host, in_port_t port = 0);
  static GivenAddress from(const in6_addr& host, in_port_t port = 0);
};

// A packet's two ends, as this guest sees them.
struct Flow {
  InetAddress local;
  InetAddress remote;

  bool operator==(const Flow&) const = default;
};

}  // namespace simclock::kernel

#include "guest/kernel/net/inet/inet_address.h"

#include <cstddef>

#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/socket/socket_address.h"

namespace simclock::kernel {

in6_addr to_ipv6(Ipv4Address host) {
  if (host == kAnyAddress || host == kIpv6Loopback) {
    return host == kAnyAddress ? in6addr_any : in6addr_loopback;
  }
  in6_addr mapped{};
  mapped.s6_addr32[2] = htonl(0xffff);
  mapped.s6_addr32[3] = htonl(host.value);
  return mapped;
}

SocketAddress InetAddress::to_socket_address(sa_family_t family) const {
  if (family == AF_INET6) {
    return SocketAddress(bytes_of(sockaddr_in6{AF_INET6, htons(port), 0, to_ipv6(host), 0}));
  }
  return SocketAddress(bytes_of(sockaddr_in{AF_INET, htons(port), {htonl(host.value)}}));
}

GivenAddress GivenAddress::from(in_addr host, in_port_t port) {
  const InetAddress address{{ntohl(host.s_addr)}, ntohs(port)};
  return {address, address.host == kIpv6Loopback ? IpVersions::kNone : IpVersions::k4};
}

GivenAddress GivenAddress::from(const in6_addr& host, in_port_t port) {
  if (IN6_IS_ADDR_V4MAPPED(&host)) {
    return from(in_addr{host.s6_addr32[3]}, port);
  }
  if (IN6_IS_ADDR_LOOPBACK(&host)) {
    return {{kIpv6Loopback, ntohs(port)}, IpVersions::k6};
  }
  return {{kAnyAddress, ntohs(port)}, IN6_IS_ADDR_UNSPECIFIED(&host) ? IpVersions::kBoth : IpVersions::kNone};
}

Result<GivenAddress> GivenAddress::from(const SocketAddress& address, sa_family_t family) {
  if (family == AF_INET) {
    const auto wire = TRY(address.as<sockaddr_in>());
    if (wire.sin_family != AF_INET && wire.sin_family != AF_UNSPEC) {
      return Errno{EAFNOSUPPORT};
    }
    return from(wire.sin_addr, wire.sin_port);
  }
  // The scope at the end may be left out.
  struct WithoutScope {
    sa_family_t family;
    in_port_t port;
    uint32_t flow_label;
    in6_addr host;
  };
  static_assert(sizeof(WithoutScope) == offsetof(sockaddr_in6, sin6_scope_id));
  const auto wire = TRY(address.as<WithoutScope>());
  return wire.family == AF_INET6 ? Result<GivenAddress>(from(wire.host, wire.port)) : Errno{EAFNOSUPPORT};
}

}  // namespace simclock::kernel

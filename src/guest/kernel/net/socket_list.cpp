#include "guest/kernel/net/socket_list.h"

#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/kernel/net/tcp/tcp_socket.h"

namespace simclock::kernel {
namespace {

// A connection that no socket holds goes by its address.
sa_family_t family_of(const TcpEndpoint& endpoint) {
  if (endpoint.socket != nullptr) {
    return endpoint.socket->kind().family;
  }
  return endpoint.flow().local.host == kIpv6Loopback ? AF_INET6 : AF_INET;
}

std::vector<SocketSummary> list_tcp(const TcpProtocol& tcp) {
  std::vector<SocketSummary> list;
  for (const InetSocket* bound : tcp.sockets()) {
    if (const auto& socket = static_cast<const TcpSocket&>(*bound); socket.is_listening()) {
      list.push_back({socket.kind().family, socket.flow(), TCP_LISTEN, socket.queued(), socket.backlog(),
                      socket.inode(), socket.uid()});
    }
  }
  for (const auto& [flow, endpoint] : tcp.endpoints().all()) {
    const tcp::Connection& connection = endpoint->connection();
    list.push_back({.family = family_of(*endpoint),
                    .flow = flow,
                    .state = static_cast<uint8_t>(connection.state()),
                    .unread = static_cast<uint32_t>(connection.unread_bytes()),
                    .unsent = static_cast<uint32_t>(connection.unacknowledged_bytes()),
                    .inode = endpoint->socket != nullptr ? endpoint->socket->inode() : 0,
                    .uid = endpoint->socket != nullptr ? endpoint->socket->uid() : 0,
                    .connection = &connection});
  }
  return list;
}

std::vector<SocketSummary> list_datagram_sockets(const PortTable& ports) {
  std::vector<SocketSummary> list;
  for (const InetSocket* socket : ports.sockets()) {
    const uint8_t state = socket->flow().remote.port != 0 ? TCP_ESTABLISHED : TCP_CLOSE;
    const auto& datagrams = static_cast<const DatagramSocket&>(*socket);
    list.push_back({socket->kind().family, socket->flow(), state, static_cast<uint32_t>(datagrams.buffered_cost()),
                    static_cast<uint32_t>(datagrams.unsent_cost()), socket->inode(), socket->uid(), datagrams.drops()});
  }
  return list;
}

}  // namespace

std::array<uint32_t, 4> address_words(sa_family_t family, Ipv4Address host) {
  return family == AF_INET6 ? std::to_array(to_ipv6(host).s6_addr32) : std::array<uint32_t, 4>{htonl(host.value)};
}

std::vector<SocketSummary> list_sockets(NetworkStack& network, int protocol) {
  switch (protocol) {
    case IPPROTO_TCP:
      return list_tcp(network.tcp());
    case IPPROTO_UDP:
      return list_datagram_sockets(network.udp().ports());
    case IPPROTO_ICMP:
      return list_datagram_sockets(network.icmp().ping_sockets());
    case IPPROTO_RAW:
      return list_datagram_sockets(network.icmp().raw_sockets());
    default:
      return {};
  }
}

}  // namespace simclock::kernel

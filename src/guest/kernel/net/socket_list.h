#pragma once

// A guest's sockets, as /proc/net and NETLINK_SOCK_DIAG show them.

#include <array>
#include <cstdint>
#include <vector>

#include "guest/kernel/net/inet/inet_address.h"

namespace simclock::tcp {
class Connection;
}

namespace simclock::kernel {

class NetworkStack;

struct SocketSummary {
  sa_family_t family = AF_INET;
  Flow flow;
  uint8_t state = 0;    // TCP_ESTABLISHED and the rest, for UDP too.
  uint32_t unread = 0;  // For a listener, the connections that wait.
  uint32_t unsent = 0;  // For a listener, its backlog.
  uint32_t inode = 0;   // Zero if no socket holds the connection.
  uint32_t uid = 0;
  uint32_t drops = 0;  // Datagrams that found its buffer full.
  const tcp::Connection* connection = nullptr;
};

// An address as both kinds of listing give it: one word for AF_INET and four for AF_INET6, in network order.
std::array<uint32_t, 4> address_words(sa_family_t family, Ipv4Address host);

// Empty for any protocol but IPPROTO_TCP, IPPROTO_UDP, IPPROTO_ICMP (ping sockets) and IPPROTO_RAW.
std::vector<SocketSummary> list_sockets(NetworkStack& network, int protocol);

}  // namespace simclock::kernel

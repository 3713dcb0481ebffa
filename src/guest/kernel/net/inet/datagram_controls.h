#pragma once

// The control messages that tell a program about the IP packet that a datagram came in.

#include <cstdint>

#include "guest/kernel/net/inet/icmp_error.h"
#include "guest/kernel/net/inet/inet_socket.h"

namespace simclock::kernel {

// Those that the socket's options ask for.
void add_packet_controls(const InetSocket& socket, const IpHeader& header, ByteView ip_options,
                         ControlWriter& controls);
// IP_RECVERR or IPV6_RECVERR.
void add_error_control(const InetSocket& socket, const IpHeader& header, IcmpProblem problem, ControlWriter& controls);
// The same, for a datagram that was too large to be sent whole.
void add_oversize_control(const InetSocket& socket, uint32_t mtu, ControlWriter& controls);

}  // namespace simclock::kernel

#include "guest/kernel/net/inet/udp.h"

#include <netinet/udp.h>

#include <algorithm>

#include "base/checksum.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/name_service.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {
namespace {

void write_udp_header(const Flow& flow, MutableByteView datagram) {
  udphdr header{};
  header.source = htons(flow.local.port);
  header.dest = htons(flow.remote.port);
  header.len = htons(datagram.size());
  const uint32_t start = pseudo_header_sum(flow.local.host, flow.remote.host, IPPROTO_UDP, datagram.size());
  header.check = checksum_finish(checksum_add(datagram.subspan(sizeof header), checksum_add(bytes_of(header), start)));
  if (header.check == 0) {
    header.check = 0xffff;  // Zero would mean that there is none.
  }
  std::memcpy(datagram.data(), &header, sizeof header);
}

}  // namespace

void UdpProtocol::receive(const IpPacket& packet) {
  if (packet.payload.size() < sizeof(udphdr)) {
    return;
  }
  const auto header = load<udphdr>(packet.payload.data());
  const size_t size = ntohs(header.len);
  if (size < sizeof header || size > packet.payload.size()) {
    return;
  }
  const ByteView payload = packet.payload.first(size).subspan(sizeof header);
  const Flow flow{{packet.header.destination, ntohs(header.dest)}, {packet.header.source, ntohs(header.source)}};
  if (flow.local == kNameServer) {
    kernel_.network().names().serve(flow, payload);
  } else if (InetSocket* socket = ports_.find_receiver(flow, packet.header.interface())) {
    static_cast<UdpSocket*>(socket)->deliver(packet.header, flow.remote.port, payload, packet.options);
  } else {
    ++kernel_.network().ip().counters.udp_no_ports;
    kernel_.network().icmp().send_unreachable(packet, Unreachable::kPort);
  }
}

// As on Linux, a socket hears the groups that others have joined too, unless it has turned IP_MULTICAST_ALL off.
void UdpProtocol::deliver_to_group(int interface, const IpHeader& header, const Flow& flow, ByteView payload) {
  const auto is_member = [&](const InetSocket* socket) {
    return !is_multicast(flow.local.host) ||
           static_cast<const UdpSocket*>(socket)->has_joined(flow.local.host, interface);
  };
  const bool any_member = std::ranges::any_of(ports_.sockets(), is_member);
  for (InetSocket* socket : ports_.sockets_on(flow.local.port)) {
    const bool hears = socket->options().has(option::kMulticastAll) ? any_member : is_member(socket);
    if (hears && socket->match(flow, interface) > 0) {
      static_cast<UdpSocket*>(socket)->deliver(header, flow.remote.port, payload);
    }
  }
}

void UdpProtocol::send(const Flow& flow, ByteView payload) {
  Bytes datagram(sizeof(udphdr));
  append(datagram, payload);
  write_udp_header(flow, datagram);
  kernel_.network().ip().send({flow.local.host, flow.remote.host, IPPROTO_UDP}, datagram);
}

void UdpProtocol::report(const IcmpError& error) {
  const IpPacket& sent = error.quoted;
  const auto header = load<udphdr>(sent.payload.data());
  const Flow flow{{sent.header.source, ntohs(header.source)}, {sent.header.destination, ntohs(header.dest)}};
  // Here alone Linux goes by the device that really carried the packet.
  const int interface = kernel_.network().ip().is_local(error.header.source) ? kLoopbackIndex : kEthernetIndex;
  if (InetSocket* socket = ports_.find_receiver(flow, interface)) {
    static_cast<UdpSocket*>(socket)->report(error, flow.remote.port, sent.payload.subspan(sizeof header));
  }
}

UdpSocket::UdpSocket(Kernel& kernel, uint8_t family)
    : DatagramSocket(kernel, kernel.network().udp().ports(), {family, SOCK_DGRAM, IPPROTO_UDP}, sizeof(udphdr)) {}

Status UdpSocket::set_option(int level, int name, ByteView value) {
  return GroupMemberships::is_own_option(level, name) ? groups_.set_option(ip(), level, name, value)
                                                      : DatagramSocket::set_option(level, name, value);
}

Status UdpSocket::finish_datagram(const Flow& flow, MutableByteView datagram) {
  if (flow.remote.port == 0) {
    return Errno{EINVAL};
  }
  ++ip().counters.udp_sent;
  write_udp_header(flow, datagram);
  if (options_.has(option::kNoChecksum) && flow.remote.host != kIpv6Loopback) {
    std::ranges::fill(datagram.subspan(offsetof(udphdr, check), sizeof(udphdr::check)), 0);
  }
  return {};
}

}  // namespace simclock::kernel

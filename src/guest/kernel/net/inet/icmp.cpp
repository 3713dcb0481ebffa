#include "guest/kernel/net/inet/icmp.h"

#include <netinet/ip_icmp.h>

#include "base/checksum.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMaxErrorBytes = 576;   // RFC 1812, 4.3.2.3.
constexpr size_t kLeastQuotedBytes = 8;  // RFC 792.

void seal(icmphdr header, MutableByteView message) {
  header.checksum = 0;
  header.checksum = checksum_finish(checksum_add(message.subspan(sizeof header), checksum_add(bytes_of(header))));
  std::memcpy(message.data(), &header, sizeof header);
}

PingSocket* find_pinger(const PortTable& sockets, const icmphdr& echo, Ipv4Address own, Ipv4Address peer) {
  return static_cast<PingSocket*>(sockets.find_receiver({{own, ntohs(echo.un.echo.id)}, {peer}}, interface_for(own)));
}

}  // namespace

void IcmpProtocol::receive(const IpPacket& packet) {
  if (packet.payload.size() < sizeof(icmphdr)) {
    ++kernel_.network().ip().counters.icmp_cut_short;
    return;
  }
  copy_to_raw_sockets(packet);
  if (checksum_finish(checksum_add(packet.payload)) != 0) {
    ++kernel_.network().ip().counters.icmp_wrong_checksums;
    return;
  }
  const auto header = load<icmphdr>(packet.payload.data());
  ++received[header.type];
  if (header.type == ICMP_ECHO) {
    Bytes message(packet.payload.begin(), packet.payload.end());
    seal({.type = ICMP_ECHOREPLY, .un = header.un}, message);
    reply(packet.header, message);
  } else if (header.type == ICMP_ECHOREPLY) {
    if (PingSocket* socket = find_pinger(ping_sockets_, header, packet.header.destination, packet.header.source)) {
      socket->deliver(packet.header, 0, packet.payload, packet.options);
    }
  } else if (header.type == ICMP_DEST_UNREACH || header.type == ICMP_TIME_EXCEEDED ||
             header.type == ICMP_PARAMETERPROB) {
    pass_on_error(packet);
  }
}

void IcmpProtocol::copy_to_raw_sockets(const IpPacket& packet) {
  const uint8_t type = packet.payload[0];
  for (InetSocket* socket : raw_sockets_.sockets()) {
    const bool filtered = type < 32 && (socket->options()[option::kIcmpFilter] >> type & 1) != 0;
    if (!filtered &&
        socket->match({{packet.header.destination}, {packet.header.source}}, packet.header.interface()) > 0) {
      static_cast<RawIcmpSocket*>(socket)->deliver(packet.header, 0, to_bytes(packet), packet.options);
    }
  }
}

void IcmpProtocol::pass_on_error(const IpPacket& packet) {
  const std::optional<IpPacket> quoted = parse_quoted_ip_packet(packet.payload.subspan(sizeof(icmphdr)));
  if (!quoted || quoted->payload.size() < kLeastQuotedBytes) {
    return;
  }
  IcmpError error{packet.header, {packet.payload[0], packet.payload[1]}, *quoted};
  if (error.problem.is_about_size()) {
    error.problem.mtu = ntohs(load<icmphdr>(packet.payload.data()).un.frag.mtu);
  }
  const IpHeader& sent = quoted->header;
  if (sent.protocol == IPPROTO_UDP) {
    kernel_.network().udp().report(error);
  } else if (sent.protocol == IPPROTO_TCP) {
    kernel_.network().tcp().report(error);
  } else if (sent.protocol == IPPROTO_ICMP) {
    const auto echo = load<icmphdr>(quoted->payload.data());
    if (PingSocket* socket = find_pinger(ping_sockets_, echo, sent.source, sent.destination)) {
      socket->report(error, 0, quoted->payload);
    }
    for (InetSocket* socket : raw_sockets_.sockets()) {
      if (socket->match({{sent.source}, {sent.destination}}, interface_for(sent.source)) > 0) {
        static_cast<RawIcmpSocket*>(socket)->report(error, 0, quoted->payload);
      }
    }
  }
}

void IcmpProtocol::send_unreachable(const IpPacket& unwanted, Unreachable what) {
  Bytes message(sizeof(icmphdr));
  append(message, to_bytes(unwanted));
  message.resize(std::min(message.size(), kMaxErrorBytes - kIpHeaderBytes));
  seal({.type = ICMP_DEST_UNREACH, .code = static_cast<uint8_t>(what)}, message);
  IpHeader request = unwanted.header;
  request.tos = IPTOS_PREC_INTERNETCONTROL;
  reply(request, message);
}

// There is no socket to block, so a reply joins even a full queue. It is never much larger than what it answers.
void IcmpProtocol::reply(const IpHeader& request, const Bytes& message) {
  const uint8_t tos = request.tos & ~kEcnBits;
  kernel_.network().ip().send({request.destination, request.source, IPPROTO_ICMP, tos}, message);
}

PingSocket::PingSocket(Kernel& kernel)
    : DatagramSocket(kernel, kernel.network().icmp().ping_sockets(), {AF_INET, SOCK_DGRAM, IPPROTO_ICMP}, 0) {}

Status PingSocket::finish_datagram(const Flow& flow, MutableByteView datagram) {
  if (datagram.size() < sizeof(icmphdr) || datagram[0] != ICMP_ECHO || datagram[1] != 0) {
    return Errno{EINVAL};
  }
  auto header = load<icmphdr>(datagram.data());
  header.un.echo.id = htons(flow.local.port);
  seal(header, datagram);
  return {};
}

RawIcmpSocket::RawIcmpSocket(Kernel& kernel)
    : DatagramSocket(kernel, kernel.network().icmp().raw_sockets(), {AF_INET, SOCK_RAW, IPPROTO_ICMP}, 0) {
  std::ignore = take_port({});
}

Status RawIcmpSocket::bind(Thread&, const SocketAddress& address) {
  const Ipv4Address host = TRY(GivenAddress::from(address, AF_INET)).host;
  if (host != kAnyAddress && !ip().is_local(host)) {
    return Errno{EADDRNOTAVAIL};
  }
  flow_.local.host = host;
  return {};
}

}  // namespace simclock::kernel

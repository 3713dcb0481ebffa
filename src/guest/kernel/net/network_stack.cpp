#include "guest/kernel/net/network_stack.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include "base/checksum.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/ip/ip_options.h"
#include "guest/kernel/net/ip/reassembler.h"
#include "guest/kernel/net/name_service.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/kernel/net/unix/passed_files.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

bool has_right_checksum(const IpPacket& packet) {
  const auto& [header, payload, options] = packet;
  const bool has_one = header.protocol == IPPROTO_UDP
                           ? payload.size() >= sizeof(udphdr) && load<udphdr>(payload.data()).check != 0
                           : header.protocol == IPPROTO_TCP;  // ICMP checks its own.
  const uint32_t start = pseudo_header_sum(header.source, header.destination, header.protocol, payload.size());
  return !has_one || checksum_finish(checksum_add(payload, start)) == 0;
}

}  // namespace

struct NetworkStack::Parts {
  explicit Parts(Kernel& owner) : kernel(owner), ip(owner), tcp(owner, ip), udp(owner), icmp(owner) {}

  Kernel& kernel;
  bool meets_damage = guest::world().may_damage_packets();
  IpLayer ip;
  TcpProtocol tcp;
  UdpProtocol udp;
  IcmpProtocol icmp;
  NameService names{kernel};
  UnixNames unix_names;
  PassedFiles passed_files{kernel, unix_names.all_sockets()};
  Reassembler reassembler;
};

NetworkStack::NetworkStack(Kernel& kernel) : parts_(std::make_unique<Parts>(kernel)) {}
NetworkStack::~NetworkStack() = default;

void NetworkStack::trace_footprint(Footprint& footprint) const {
  footprint.add(*this);
  footprint.add(parts_.get(), sizeof parts_->ip + sizeof parts_->tcp + kCacheLine);
}

void NetworkStack::receive(ByteView packet, uint8_t device) {
  if (!parts_->ip.powered()) {
    return;
  }
  std::optional<IpPacket> parsed = parse_ip_packet(packet);
  if (!parsed || !parts_->ip.is_local(parsed->header.source)) {
    parts_->ip.received.count(packet.size());
  }
  if (!parsed || (parts_->meets_damage &&
                  checksum_finish(checksum_add(packet.first(kIpHeaderBytes + parsed->options.size()), 0)) != 0)) {
    ++parts_->ip.counters.wrong_headers;
    return;
  }
  if (!parts_->ip.is_local(parsed->header.destination)) {
    ++parts_->ip.counters.wrong_addresses;
    return;
  }
  parsed->header.device = device;
  Bytes options;
  if (!parsed->options.empty()) [[unlikely]] {
    parsed->options = options = record_arrival(parsed->options, parsed->header.destination, parts_->kernel.realtime());
  }
  if (parsed->header.is_fragment()) {
    receive_fragment(*parsed);
  } else if (parts_->meets_damage) [[unlikely]] {
    dispatch_if_sound(*parsed);
  } else {
    dispatch(*parsed);
  }
}

void NetworkStack::receive_fragment(const IpPacket& fragment) {
  ++parts_->ip.counters.fragments_received;
  if (const auto whole = parts_->reassembler.add(parts_->kernel.own_now(), fragment)) {
    ++parts_->ip.counters.datagrams_joined;
    IpHeader header = fragment.header;
    header.more_fragments = false;
    header.fragment_offset = 0;
    header.largest_fragment = whole->largest_fragment;
    // Ids wrap, and then the remains of a lost datagram can join a later one.
    dispatch_if_sound({header, whole->payload, whole->options});
  }
}

void NetworkStack::dispatch_if_sound(const IpPacket& packet) {
  if (has_right_checksum(packet)) {
    dispatch(packet);
  } else {
    ProtocolCounters& counters = parts_->ip.counters;
    ++(packet.header.protocol == IPPROTO_UDP ? counters.udp_wrong_checksums : counters.tcp_wrong_checksums);
  }
}

void NetworkStack::dispatch(const IpPacket& packet) {
  switch (packet.header.protocol) {
    case IPPROTO_TCP:
      return tcp().receive(packet);
    case IPPROTO_UDP:
      return udp().receive(packet);
    case IPPROTO_ICMP:
      return icmp().receive(packet);
    default:
      ++ip().counters.unknown_protocols;
      return icmp().send_unreachable(packet, Unreachable::kProtocol);
  }
}

void NetworkStack::set_powered(bool powered) {
  if (powered && !ip().powered()) {
    ip().looped = ip().received = ip().sent = {};
    ip().counters = {.earlier_tcp_retransmits = tcp_retransmits(), .earlier_tcp_timeouts = tcp_timeouts()};
    icmp().received = icmp().sent = {};
  }
  parts_->ip.set_powered(powered);
  if (!powered) {
    tcp().drop_connections();
    names().lose_power();
    parts_->passed_files.close_all();
    parts_->reassembler = {};
    inbox_.lose_power();
  }
}

uint64_t NetworkStack::tcp_retransmits() const { return parts_->tcp.retransmits(); }
uint64_t NetworkStack::tcp_timeouts() const { return parts_->tcp.timeouts(); }

Reassembler& NetworkStack::reassembler() { return parts_->reassembler; }
IpLayer& NetworkStack::ip() { return parts_->ip; }
TcpProtocol& NetworkStack::tcp() { return parts_->tcp; }
UdpProtocol& NetworkStack::udp() { return parts_->udp; }
IcmpProtocol& NetworkStack::icmp() { return parts_->icmp; }
NameService& NetworkStack::names() { return parts_->names; }
PassedFiles& NetworkStack::passed_files() { return parts_->passed_files; }
UnixNames& NetworkStack::unix_names() { return parts_->unix_names; }

}  // namespace simclock::kernel

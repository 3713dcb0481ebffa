#include "guest/kernel/net/ip/ip_header.h"

#include <netinet/in.h>
#include <netinet/ip.h>

#include <algorithm>
#include "base/checksum.h"

namespace simclock::kernel {
namespace {

std::optional<IpPacket> parse(ByteView bytes, bool may_be_cut) {
  if (bytes.size() < kIpHeaderBytes) {
    return std::nullopt;
  }
  const auto wire = load<iphdr>(bytes.data());
  const size_t header_size = wire.ihl * 4;
  const size_t size = may_be_cut ? std::min<size_t>(ntohs(wire.tot_len), bytes.size()) : ntohs(wire.tot_len);
  if (wire.version != IPVERSION || header_size < kIpHeaderBytes || size < header_size || size > bytes.size()) {
    return std::nullopt;
  }
  const uint16_t fragment = ntohs(wire.frag_off);
  return IpPacket{.header = {.source = {ntohl(wire.saddr)},
                             .destination = {ntohl(wire.daddr)},
                             .protocol = wire.protocol,
                             .tos = wire.tos,
                             .ttl = wire.ttl,
                             .dont_fragment = (fragment & IP_DF) != 0,
                             .more_fragments = (fragment & IP_MF) != 0,
                             .id = ntohs(wire.id),
                             .fragment_offset = static_cast<uint16_t>((fragment & IP_OFFMASK) * kFragmentUnit)},
                  .payload = bytes.subspan(header_size, size - header_size),
                  .options = bytes.subspan(kIpHeaderBytes, header_size - kIpHeaderBytes)};
}

}  // namespace

std::optional<IpPacket> parse_ip_packet(ByteView bytes) { return parse(bytes, false); }

std::optional<IpPacket> parse_quoted_ip_packet(ByteView bytes) { return parse(bytes, true); }

void write_ip_header(const IpHeader& header, MutableByteView packet, size_t option_bytes) {
  const uint16_t flags = (header.dont_fragment ? IP_DF : 0) | (header.more_fragments ? IP_MF : 0);
  iphdr wire{.ihl = static_cast<uint8_t>((kIpHeaderBytes + option_bytes) / 4),
             .version = IPVERSION,
             .tos = header.tos,
             .tot_len = htons(packet.size()),
             .id = htons(header.id),
             .frag_off = htons(flags | header.fragment_offset / kFragmentUnit),
             .ttl = header.ttl,
             .protocol = header.protocol,
             .check = 0,
             .saddr = htonl(header.source.value),
             .daddr = htonl(header.destination.value)};
  wire.check =
      checksum_finish(checksum_add(packet.subspan(kIpHeaderBytes, option_bytes), checksum_add(bytes_of(wire))));
  std::memcpy(packet.data(), &wire, sizeof wire);
}

Bytes to_bytes(const IpPacket& packet) {
  Bytes bytes(kIpHeaderBytes + packet.options.size() + packet.payload.size());
  copy_bytes(packet.payload, copy_bytes(packet.options, bytes.data() + kIpHeaderBytes));
  write_ip_header(packet.header, bytes, packet.options.size());
  return bytes;
}

}  // namespace simclock::kernel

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
  const uint32_t first_byte = IPVERSION << 4 | (kIpHeaderBytes + option_bytes) / 4;
  // Whole words, summed before they are stored, since reading back smaller pieces stalls the core.
  std::array words{htonl(first_byte << 24 | header.tos << 16 | static_cast<uint16_t>(packet.size())),
                   htonl(uint32_t{header.id} << 16 | flags | header.fragment_offset / kFragmentUnit),
                   htonl(uint32_t{header.ttl} << 24 | header.protocol << 16), htonl(header.source.value),
                   htonl(header.destination.value)};
  uint32_t sum = checksum_fold(uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4]);
  sum = option_bytes != 0 ? checksum_add(packet.subspan(kIpHeaderBytes, option_bytes), sum) : sum;
  words[2] |= uint32_t{checksum_finish(sum)} << 16;
#pragma GCC unroll 5
  for (size_t word = 0; word < 5; ++word) {
    copy_bytes(bytes_of(words[word]), &packet[word * sizeof(uint32_t)]);
  }
}

Bytes to_bytes(const IpPacket& packet) {
  Bytes bytes(kIpHeaderBytes + packet.options.size() + packet.payload.size());
  copy_bytes(packet.payload, copy_bytes(packet.options, bytes.data() + kIpHeaderBytes));
  write_ip_header(packet.header, bytes, packet.options.size());
  return bytes;
}

}  // namespace simclock::kernel

#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/packet.h"
#include "guest/kernel/net/ip/interfaces.h"

namespace simclock::kernel {

// Every fragment but the last carries a multiple of this.
inline constexpr size_t kFragmentUnit = 8;
inline constexpr uint8_t kDefaultTtl = 64;
inline constexpr size_t kMaxIpPacketBytes = 65535;
inline constexpr uint8_t kEcnBits = 3;

struct IpHeader {
  Ipv4Address source;
  Ipv4Address destination;
  uint8_t protocol = 0;
  uint8_t tos = 0;
  uint8_t ttl = kDefaultTtl;
  bool dont_fragment = false;
  bool more_fragments = false;
  // Not on the wire: the one that its sender is bound to, or 0. A looped packet arrives by that one.
  uint8_t device = 0;
  uint16_t id = 0;
  uint16_t fragment_offset = 0;   // In bytes.
  uint16_t largest_fragment = 0;  // Of those that it was put together from, with its header.

  [[nodiscard]] bool is_fragment() const { return more_fragments || fragment_offset != 0; }
  [[nodiscard]] int interface() const { return device != 0 ? device : interface_for(destination); }
};

struct IpPacket {
  IpHeader header;
  ByteView payload;
  ByteView options;  // Only a VM sends any.
};

// Gives nothing if the lengths make no sense. Simulated links never damage a packet, so checksums are not looked at.
std::optional<IpPacket> parse_ip_packet(ByteView bytes);
// For the quotation in an ICMP error, whose payload is cut short.
std::optional<IpPacket> parse_quoted_ip_packet(ByteView bytes);
// Fills the first kIpHeaderBytes of a whole packet, in which any options are in place.
void write_ip_header(const IpHeader& header, MutableByteView packet, size_t option_bytes = 0);
Bytes to_bytes(const IpPacket& packet);

}  // namespace simclock::kernel

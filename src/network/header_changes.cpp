#include "network/header_changes.h"

#include <netinet/ip.h>

#include <cstddef>

#include "base/checksum.h"

namespace simclock::network {
namespace {

// As in RFC 1624. To sum the header again would make a damaged one look sound.
void replace_byte(MutableByteView packet, size_t at, uint8_t value) {
  uint8_t* const checksum = &packet[offsetof(iphdr, check)];
  const auto word_of = [at](uint8_t byte) { return static_cast<uint16_t>(byte << at % 2 * 8); };
  const uint32_t change = word_of(value) + (0xffff - word_of(packet[at])) + (0xffff - load<uint16_t>(checksum));
  copy_bytes(bytes_of(checksum_finish(change)), checksum);
  packet[at] = value;
}

}  // namespace

uint8_t ttl_of(ByteView packet) { return packet[offsetof(iphdr, ttl)]; }

void set_ttl(MutableByteView packet, uint8_t ttl) {
  if (ttl != ttl_of(packet)) {
    replace_byte(packet, offsetof(iphdr, ttl), ttl);
  }
}

void mark_congestion(MutableByteView packet) {
  if (const uint8_t tos = packet[offsetof(iphdr, tos)]; IPTOS_ECN(tos) != IPTOS_ECN_NOT_ECT) {
    replace_byte(packet, offsetof(iphdr, tos), tos | IPTOS_ECN_CE);
  }
}

}  // namespace simclock::network

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/packet.h"

namespace simclock {

// The Internet checksum (RFC 1071). Chain parts through `sum`; all but the last must have an even length.
uint32_t checksum_add(ByteView bytes, uint32_t sum = 0);
constexpr uint32_t checksum_fold(uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  return static_cast<uint32_t>(sum + (sum >> 32));
}
// The value to store in a header as it is, with no byte swap.
constexpr uint16_t checksum_finish(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~(sum + (sum >> 16)));
}
// The sum of the pseudo-header that TCP and UDP checksums start from.
uint32_t pseudo_header_sum(Ipv4Address source, Ipv4Address destination, uint8_t protocol, size_t length);
// Copies the parts to `to`, which is at an even place in a packet, and brings the finished checksum at `checksum`,
// which took them for zeros, up to date. It reads them once.
void copy_and_add_to_checksum(const std::array<ByteView, 2>& parts, uint8_t* to, uint8_t* checksum);

}  // namespace simclock

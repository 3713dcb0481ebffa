#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/packet.h"

namespace simclock {

// The Internet checksum (RFC 1071). Chain parts through `sum`; all but the last must have an even length.
uint32_t checksum_add(ByteView bytes, uint32_t sum = 0);
// The value to store in a header as it is, with no byte swap.
constexpr uint16_t checksum_finish(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~(sum + (sum >> 16)));
}
// The sum of the pseudo-header that TCP and UDP checksums start from.
uint32_t pseudo_header_sum(Ipv4Address source, Ipv4Address destination, uint8_t protocol, size_t length);

}  // namespace simclock

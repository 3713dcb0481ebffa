#include "base/checksum.h"

#include <arpa/inet.h>

namespace simclock {
namespace {

uint32_t fold(uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  return static_cast<uint32_t>(sum + (sum >> 32));
}

}  // namespace

uint32_t checksum_add(ByteView bytes, uint32_t sum) {
  uint64_t total = sum;
  size_t at = 0;
  // Two sums side by side for the low halves of words, and two for the high. Any x86-64 has such vectors.
  using Words = uint64_t __attribute__((vector_size(16)));
  Words low{};
  Words high{};
#pragma GCC unroll 4
  for (; at + sizeof(Words) <= bytes.size(); at += sizeof(Words)) {
    const auto words = load<Words>(bytes.data() + at);
    low += words & 0xffffffff;
    high += words >> 32;
  }
  total += low[0] + low[1] + high[0] + high[1];
  for (; at + 4 <= bytes.size(); at += 4) {
    total += load<uint32_t>(bytes.data() + at);
  }
  for (; at < bytes.size(); ++at) {
    total += uint64_t{bytes[at]} << (at % 2 * 8);
  }
  return fold(total);
}

uint32_t pseudo_header_sum(Ipv4Address source, Ipv4Address destination, uint8_t protocol, size_t length) {
  return fold(uint64_t{htonl(source.value)} + htonl(destination.value) + htons(protocol) +
              htons(static_cast<uint16_t>(length)));
}

}  // namespace simclock

#include "base/checksum.h"

#include <arpa/inet.h>

namespace simclock {
namespace {

// Sums side by side for the low halves of words, and for the high.
template <class Words, class Visit>
[[gnu::always_inline]] inline uint32_t sum_of(ByteView bytes, uint64_t total, Visit visit) {
  size_t at = 0;
  Words low{};
  Words high{};
  const size_t in_vectors = bytes.size() - bytes.size() % sizeof(Words);
#pragma GCC unroll 2
  for (; at < in_vectors; at += sizeof(Words)) {
    Words words;
    std::memcpy(&words, bytes.data() + at, sizeof words);
    visit(at, words);
    low += words & 0xffffffff;
    high += words >> 32;
  }
  low += high;
#pragma GCC unroll 4
  for (size_t lane = 0; lane < sizeof(Words) / sizeof(uint64_t); ++lane) {
    total += low[lane];
  }
  for (; at + 4 <= bytes.size(); at += 4) {
    const auto word = load<uint32_t>(bytes.data() + at);
    visit(at, word);
    total += word;
  }
  for (; at < bytes.size(); ++at) {
    visit(at, bytes[at]);
    total += uint64_t{bytes[at]} << (at % 2 * 8);
  }
  return checksum_fold(total);
}

// Any x86-64 has the first.
using TwoWords = uint64_t __attribute__((vector_size(16)));
using FourWords = uint64_t __attribute__((vector_size(32)));

// Only workers copy payloads, and every host that runs guests has AVX2.
[[gnu::target("avx2")]] uint32_t copy_and_sum(ByteView from, uint8_t* to) {
  return sum_of<FourWords>(from, 0, [to](size_t at, const auto& piece) { std::memcpy(to + at, &piece, sizeof piece); });
}

}  // namespace

uint32_t checksum_add(ByteView bytes, uint32_t sum) {
  return sum_of<TwoWords>(bytes, sum, [](size_t /*at*/, const auto& /*piece*/) {});
}

void copy_and_add_to_checksum(const std::array<ByteView, 2>& parts, uint8_t* to, uint8_t* checksum) {
  const auto& [first, second] = parts;
  uint64_t sum = uint64_t{static_cast<uint16_t>(~load<uint16_t>(checksum))} + copy_and_sum(first, to);
  if (!second.empty()) {
    // After an odd number of bytes, each is the other half of its word.
    sum += uint64_t{copy_and_sum(second, to + first.size())} << (first.size() % 2 * 8);
  }
  copy_bytes(bytes_of(checksum_finish(checksum_fold(sum))), checksum);
}

uint32_t pseudo_header_sum(Ipv4Address source, Ipv4Address destination, uint8_t protocol, size_t length) {
  return checksum_fold(uint64_t{htonl(source.value)} + htonl(destination.value) + htons(protocol) +
                       htons(static_cast<uint16_t>(length)));
}

}  // namespace simclock

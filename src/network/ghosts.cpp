// A ghost is packed as a byte that marks its unexpected words; and for each of those, a byte that marks which of its
// bytes differ, and those bytes. Its TTL stands in the place of `waited`.

#include "network/ghosts.h"

#include <netinet/ip.h>

#include <bit>
#include <cstddef>
#include <stdexcept>

namespace simclock::network {
namespace {

constexpr size_t kTtlOffset = offsetof(iphdr, ttl);
// `at` and `turn` go on by steps in a train. The rest stay as they are.
constexpr uint32_t kSteppingWords = 1 << offsetof(Transit, at) / 8 | 1 << offsetof(Transit, turn) / 8;

}  // namespace

Ghost ghost_of(ByteView packet) {
  Ghost ghost{load<Transit>(packet.data())};
  ghost.header.held_from = Transit::kGhost;
  ghost.header.waited = 0ns;
  ghost.ip_header[kTtlOffset] = packet[sizeof(Transit) + kTtlOffset];
  return ghost;
}

uint64_t GhostPacker::expected(size_t word) const {
  return last_[word] + ((kSteppingWords >> word & 1) != 0 && before_[word] != 0 ? last_[word] - before_[word] : 0);
}

void GhostPacker::add(const Ghost& ghost, Bytes& out) {
  Transit header = ghost.header;
  header.waited = Duration{ghost.ip_header[kTtlOffset]};
  const auto words = std::bit_cast<Words>(header);
  std::array<uint8_t, 1 + sizeof words + sizeof words / sizeof(uint64_t)> packed{};
  size_t size = 1;
  for (size_t word = 0; word < words.size(); ++word) {
    uint64_t difference = words[word] ^ expected(word);
    if (difference == 0) {
      continue;
    }
    packed[0] |= 1 << word;
    for (uint8_t& marks = packed[size++]; difference != 0;) {
      const int byte = std::countr_zero(difference) / 8;
      marks |= 1 << byte;
      packed[size++] = difference >> 8 * byte;
      difference &= ~(uint64_t{0xff} << 8 * byte);
    }
  }
  append(out, ByteView(packed).first(size));
  follow(words);
}

void GhostPacker::unpack(ByteView packed, const std::function<void(const Ghost&)>& take) {
  size_t read = 0;
  const auto next_byte = [&]() -> uint64_t {
    return read < packed.size() ? packed[read++] : throw std::runtime_error("a packet's ghost is cut short");
  };
  for (GhostPacker model; read < packed.size();) {
    Words words;
    const uint64_t unexpected = next_byte();
    for (size_t word = 0; word < words.size(); ++word) {
      words[word] = model.expected(word);
      for (uint64_t marks = (unexpected >> word & 1) != 0 ? next_byte() : 0; marks != 0; marks &= marks - 1) {
        words[word] ^= next_byte() << 8 * std::countr_zero(marks);
      }
    }
    model.follow(words);
    Ghost ghost{std::bit_cast<Transit>(words)};
    ghost.ip_header[kTtlOffset] = std::exchange(ghost.header.waited, 0ns).count();
    ghost.header.held_from = Transit::kGhost;
    take(ghost);
  }
}

}  // namespace simclock::network

#pragma once

// A packet's *ghost* is all that a port needs to know of it. It takes the packet's place in queues, and reaches nobody.

#include <array>
#include <functional>

#include "network/transit.h"

namespace simclock::network {

struct Ghost {
  Transit header;
  std::array<uint8_t, kIpHeaderBytes> ip_header{};  // Zeros, but for the TTL.

  [[nodiscard]] ByteView with_bytes() const { return header.with_bytes(); }
};

// Of a packet that was copied with_bytes(), or of its ghost.
Ghost ghost_of(ByteView packet);

// Codes each ghost by how it differs from the ones before, so that one in a train takes a byte.
class GhostPacker {
 public:
  void add(const Ghost& ghost, Bytes& out);
  // Throws if they are cut short.
  static void unpack(ByteView packed, const std::function<void(const Ghost&)>& take);

 private:
  using Words = std::array<uint64_t, sizeof(Transit) / sizeof(uint64_t)>;

  [[nodiscard]] uint64_t expected(size_t word) const;
  void follow(const Words& words) { before_ = std::exchange(last_, words); }

  Words last_{};
  Words before_{};
};

}  // namespace simclock::network

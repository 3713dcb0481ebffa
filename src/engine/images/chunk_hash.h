#pragma once

#include <array>
#include <cstdint>

#include "base/packet.h"

namespace simclock::engine {

// A page, since guests' memory and files change by pages.
inline constexpr size_t kLongestChunk = 4096;
// The grain of a patch.
inline constexpr size_t kLineBytes = 128;
inline constexpr size_t kLinesInAPage = kLongestChunk / kLineBytes;

struct ChunkHash {
  uint64_t low = 0;
  uint64_t high = 0;

  // A short chunk is its guest's alone, so that no guest needs another's pack for the sake of a few bytes.
  static ChunkHash of(ByteView chunk, GuestId guest);
  bool operator==(const ChunkHash&) const = default;
};

using LineHashes = std::array<uint64_t, kLinesInAPage>;

LineHashes hash_lines(const uint8_t* page);

}  // namespace simclock::engine

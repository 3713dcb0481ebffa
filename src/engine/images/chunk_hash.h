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

// Chunks that have the same are taken to be equal, so it is made with the secret key of the host's store of blocks.
// That of a whole page is its name there.
struct ChunkHash {
  uint64_t low = 0;
  uint64_t high = 0;

  // A short chunk is its guest's alone, so that no guest needs another's pack for the sake of a few bytes.
  static ChunkHash of(ByteView chunk, GuestId guest);
  bool operator==(const ChunkHash&) const = default;
};

using LineHashes = std::array<uint64_t, kLinesInAPage>;

// These have a secret key too. They hold within one process and its forks.
LineHashes hash_lines(const uint8_t* page);

}  // namespace simclock::engine

// Compiled for AVX2, which every host that runs guests has. So it may instantiate nothing that other files share.

#include "engine/images/chunk_hash.h"

#include "base/hash.h"

namespace simclock::engine {
namespace {

constexpr size_t kShortestSharedChunk = 512;
// With no seed, XXH3 is blind to the neighbours of its own constants, which a guest that uses it has in memory.
constexpr uint64_t kLineSeed = mix64(1);

}  // namespace

[[gnu::flatten]] ChunkHash ChunkHash::of(ByteView chunk, GuestId guest) {
  const XXH128_hash_t hash = XXH3_128bits(chunk.data(), chunk.size());
  return {hash.low64 ^ (chunk.size() < kShortestSharedChunk ? mix64(guest) : 0), hash.high64};
}

[[gnu::flatten]] LineHashes hash_lines(const uint8_t* page) {
  LineHashes hashes;
  for (uint64_t& hash : hashes) {
    hash = XXH3_64bits_withSeed(page, kLineBytes, kLineSeed);
    page += kLineBytes;
  }
  return hashes;
}

}  // namespace simclock::engine

// Compiled for AVX2, which every host that runs guests has. So it may instantiate nothing that other files share.

#include "engine/images/chunk_hash.h"

#include <immintrin.h>

#include "base/hash.h"

namespace simclock::engine {
namespace {

constexpr size_t kShortestSharedChunk = 512;

// Not XXH3's own, to whose neighbours it would be blind, and which a guest that uses XXH3 has in memory.
template <uint64_t kNumber>
__m256i key() {
  return _mm256_set_epi64x(mix64(4 * kNumber + 1), mix64(4 * kNumber + 2), mix64(4 * kNumber + 3),
                           mix64(4 * kNumber + 4));
}

// The step by which XXH3 takes in a long input. The one that it has for a line's length cannot use vectors.
template <uint64_t kQuarter>
__m256i mix_quarter(const uint8_t* line) {
  const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(line) + kQuarter);
  const __m256i keyed = words ^ key<kQuarter>();
  return _mm256_add_epi64(_mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32)),
                          _mm256_shuffle_epi32(words, _MM_SHUFFLE(1, 0, 3, 2)));
}

uint64_t fold_product(uint64_t one, uint64_t other) {
  const __uint128_t product = static_cast<__uint128_t>(one) * other;
  return static_cast<uint64_t>(product ^ product >> 64);
}

}  // namespace

[[gnu::flatten]] ChunkHash ChunkHash::of(ByteView chunk, GuestId guest) {
  const XXH128_hash_t hash = XXH3_128bits(chunk.data(), chunk.size());
  return {hash.low64 ^ (chunk.size() < kShortestSharedChunk ? mix64(guest) : 0), hash.high64};
}

[[gnu::flatten]] LineHashes hash_lines(const uint8_t* page) {
  static_assert(kLineBytes == 4 * sizeof(__m256i));
  LineHashes hashes;
  for (uint64_t& hash : hashes) {
    const __m256i sums = key<4>() ^ _mm256_add_epi64(_mm256_add_epi64(mix_quarter<0>(page), mix_quarter<1>(page)),
                                                     _mm256_add_epi64(mix_quarter<2>(page), mix_quarter<3>(page)));
    hash = fold_product(sums[0], sums[1]) + fold_product(sums[2], sums[3]);
    page += kLineBytes;
  }
  return hashes;
}

}  // namespace simclock::engine

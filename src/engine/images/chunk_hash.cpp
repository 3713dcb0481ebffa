// Compiled for AVX2, which every host that runs guests has. So it may instantiate nothing that other files share.

#include "engine/images/chunk_hash.h"

#include <immintrin.h>
#include <sys/random.h>

#include <cstdlib>

namespace simclock::engine {
namespace {

struct LineKey {
  LineKey() {
    if (getrandom(&parts, sizeof parts, 0) != sizeof parts) {
      std::abort();
    }
  }

  __m256i parts[5];  // NOLINT(modernize-avoid-c-arrays): a template would drop the type's attributes.
};

// The step by which XXH3 takes in a long input. The one that it has for a line's length cannot use vectors.
template <uint64_t kQuarter>
__m256i mix_quarter(const uint8_t* line, const LineKey& key) {
  const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(line) + kQuarter);
  const __m256i keyed = words ^ key.parts[kQuarter];
  return _mm256_add_epi64(_mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32)),
                          _mm256_shuffle_epi32(words, _MM_SHUFFLE(1, 0, 3, 2)));
}

uint64_t fold_product(uint64_t one, uint64_t other) {
  const __uint128_t product = static_cast<__uint128_t>(one) * other;
  return static_cast<uint64_t>(product ^ product >> 64);
}

}  // namespace

[[gnu::flatten]] LineHashes hash_lines(const uint8_t* page) {
  static_assert(kLineBytes == 4 * sizeof(__m256i));
  static const LineKey key;
  LineHashes hashes;
  for (uint64_t& hash : hashes) {
    const __m256i sums =
        key.parts[4] ^ _mm256_add_epi64(_mm256_add_epi64(mix_quarter<0>(page, key), mix_quarter<1>(page, key)),
                                        _mm256_add_epi64(mix_quarter<2>(page, key), mix_quarter<3>(page, key)));
    hash = fold_product(sums[0], sums[1]) + fold_product(sums[2], sums[3]);
    page += kLineBytes;
  }
  return hashes;
}

}  // namespace simclock::engine

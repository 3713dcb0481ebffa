#include "blocks/name.h"

#include <immintrin.h>
#include <sys/random.h>

#include "base/error.h"
#include "base/hash.h"

namespace simclock::blocks {

void NameKey::draw() {
  // Linux never cuts so few short.
  constexpr size_t kBytesAtOnce = 64;
  for (size_t at = 0; at < bytes_.size(); at += kBytesAtOnce) {
    check_call(getrandom(&bytes_[at], kBytesAtOnce, 0), "cannot draw a key for naming blocks");
  }
}

[[gnu::target("avx2")]] Name NameKey::name_of(ByteView bytes) const {
  __m256i sums[kPasses] = {};  // NOLINT(modernize-avoid-c-arrays): a template would drop the type's attributes.
  const auto step = [&](const uint8_t* from, size_t at) __attribute__((target("avx2"), always_inline)) {
    const auto* key = reinterpret_cast<const __m256i*>(&bytes_[at]);
    const __m256i first = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
    const __m256i second = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from) + 1);
#pragma GCC unroll 4
    for (size_t pass = 0; pass < kPasses; ++pass) {
      const __m256i left = _mm256_add_epi32(first, key[2 * pass]);
      const __m256i right = _mm256_add_epi32(second, key[2 * pass + 1]);
      const __m256i odd = _mm256_mul_epu32(_mm256_srli_epi64(left, 32), _mm256_srli_epi64(right, 32));
      sums[pass] = _mm256_add_epi64(sums[pass], _mm256_add_epi64(_mm256_mul_epu32(left, right), odd));
    }
  };
  size_t at = 0;
  for (; at + kStepBytes <= bytes.size(); at += kStepBytes) {
    step(&bytes[at], at);
  }
  if (at < bytes.size()) {
    std::array<uint8_t, kStepBytes> rest{};
    copy_bytes(bytes.subspan(at), rest.data());
    step(rest.data(), at);
  }
  // Adding up the lanes is part of NH, but nothing is lost by leaving them apart.
  const XXH128_hash_t hash = XXH3_128bits_withSeed(sums, sizeof sums, kBlockBytes - bytes.size());
  return {hash.low64, hash.high64};
}

}  // namespace simclock::blocks

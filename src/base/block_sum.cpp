#include "base/block_sum.h"

#include <xxhash.h>

#include <array>

namespace simclock {

// The same hash, in two thirds of the time. Every host that runs guests has AVX2, but a reader of results may not.
uint64_t hash_block_with_avx2(const uint8_t* block);

uint64_t block_sum(ByteView block) {
  static constexpr std::array<uint8_t, kSummedBytes> kZeros{};
  static const uint64_t of_zeros = XXH3_64bits(kZeros.data(), kSummedBytes);
  const bool has_avx2 = __builtin_cpu_supports("avx2");
  return (has_avx2 ? hash_block_with_avx2(block.data()) : XXH3_64bits(block.data(), kSummedBytes)) ^ of_zeros;
}

}  // namespace simclock

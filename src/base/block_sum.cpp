#include "base/block_sum.h"

#include <array>

#include "base/hash.h"

namespace simclock {

uint64_t block_sum(ByteView block) {
  static constexpr std::array<uint8_t, kSummedBytes> kZeros{};
  static const uint64_t of_zeros = hash64(kZeros);
  return long_hash64(block.first(kSummedBytes)) ^ of_zeros;
}

}  // namespace simclock

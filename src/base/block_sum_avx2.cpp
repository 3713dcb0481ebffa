// Compiled for AVX2, so it may instantiate nothing that other files share.

#include <xxhash.h>

#include "base/block_sum.h"

namespace simclock {

uint64_t hash_block_with_avx2(const uint8_t* block) { return XXH3_64bits(block, kSummedBytes); }

}  // namespace simclock

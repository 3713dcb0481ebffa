// Compiled for AVX2, so it may instantiate nothing that other files share.

#include <xxhash.h>

#include <cstdint>

namespace simclock {

uint64_t hash64_with_avx2(const uint8_t* bytes, size_t size) { return XXH3_64bits(bytes, size); }

}  // namespace simclock

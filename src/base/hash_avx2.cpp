// Compiled for AVX2, so it may instantiate nothing that other files share.

#include "base/hash_avx2.h"

namespace simclock {

uint64_t hash64_with_avx2(const uint8_t* bytes, size_t size) { return XXH3_64bits(bytes, size); }

XXH128_hash_t hash128_with_avx2(const uint8_t* bytes, size_t size) { return XXH3_128bits(bytes, size); }

void add_with_avx2(XXH3_state_t& stream, const uint8_t* bytes, size_t size) {
  XXH3_64bits_update(&stream, bytes, size);
}

}  // namespace simclock

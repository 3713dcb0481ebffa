#pragma once

// XXH3 for a CPU that has AVX2, which is three times as quick. Every host that runs guests has it.

#include <xxhash.h>

#include <cstdint>

namespace simclock {

XXH128_hash_t hash128_with_avx2(const uint8_t* bytes, size_t size);
void add_with_avx2(XXH3_state_t& stream, const uint8_t* bytes, size_t size);

}  // namespace simclock

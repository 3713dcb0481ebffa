#pragma once

#include <xxhash.h>

#include <cstdint>

#include "base/bytes.h"

namespace simclock {

inline uint64_t hash64(ByteView bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash64_with_avx2(const uint8_t* bytes, size_t size);

// The same as hash64, but quicker for what is often long. Every host that runs guests has AVX2, but a reader of results
// may not.
inline uint64_t long_hash64(ByteView bytes) {
  return __builtin_cpu_supports("avx2") ? hash64_with_avx2(bytes.data(), bytes.size()) : hash64(bytes);
}

// Spreads the bits of one word (the SplitMix64 finaliser).
constexpr uint64_t mix64(uint64_t word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

}  // namespace simclock

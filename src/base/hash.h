#pragma once

#include <xxhash.h>

#include <cstdint>

#include "base/bytes.h"

namespace simclock {

inline uint64_t hash64(ByteView bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Spreads the bits of one word (the SplitMix64 finaliser).
constexpr uint64_t mix64(uint64_t word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

}  // namespace simclock

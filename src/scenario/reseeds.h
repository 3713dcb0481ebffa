#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/fields.h"
#include "base/time.h"

namespace simclock::scenario {

// From this instant on, every stream of chance takes another course.
struct Reseed {
  Instant at;
  uint64_t seed = 0;  // As written.
  uint64_t salt = 0;  // For Random::stir. It follows from this reseed and all before it.
  SIMCLOCK_FIELDS(at, seed, salt)
};

// Both take them in time order. The salt is 0 before the first.
inline uint64_t salt_at(std::span<const Reseed> reseeds, Instant at) {
  const auto later = std::ranges::upper_bound(reseeds, at, {}, &Reseed::at);
  return later == reseeds.begin() ? 0 : std::prev(later)->salt;
}

inline Instant next_reseed(std::span<const Reseed> reseeds, Instant after) {
  const auto later = std::ranges::upper_bound(reseeds, after, {}, &Reseed::at);
  return later == reseeds.end() ? kNever : later->at;
}

}  // namespace simclock::scenario

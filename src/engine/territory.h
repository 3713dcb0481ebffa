#pragma once

#include <utility>
#include <vector>

#include "base/fields.h"
#include "base/time.h"

namespace simclock::engine {

// Roughly which ports and guests a worker has, in a few bytes however many they are.
struct Territory {
  // A router's port stands at its number. The guests follow those, by rank, each with its access link.
  using Stretch = std::pair<uint32_t, uint32_t>;  // The first place, and the one after the last.

  // In order. They hold all that the worker has, and may hold more.
  std::vector<Stretch> stretches{{0, ~uint32_t{0}}};
  uint64_t hash = 0;  // Of exactly its ports and their offsets; 0 if those are not known.
  Duration greatest_offset{};
  SIMCLOCK_FIELDS(stretches, hash, greatest_offset)
};

}  // namespace simclock::engine

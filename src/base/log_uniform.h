#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/random.h"

namespace simclock {

// From `least`, which is not 0, to `most`, which is below 2^63. Each doubling is as likely as any other. It uses whole
// numbers alone, so that all machines agree.
inline uint64_t draw_log_uniform(Random& random, uint64_t least, uint64_t most) {
  const auto doublings = static_cast<uint64_t>(std::bit_width(most / least));
  for (;;) {
    const uint64_t start = least << random.below(doublings);
    const uint64_t value = start + random.below(std::min(start, most - least + 1));
    if (value <= most && random.below(value) < start) {
      return value;
    }
  }
}

}  // namespace simclock

#pragma once

#include <compare>
#include <cstdint>

#include "base/time.h"

namespace simclock {

struct Bandwidth {
  uint64_t bits_per_second = 0;

  // Rounded up, so that nothing takes zero time. Exact for up to 2 GB.
  [[nodiscard]] constexpr Duration time_for(uint64_t bytes) const {
    return Duration{(bytes * 8'000'000'000 + bits_per_second - 1) / bits_per_second};
  }

  auto operator<=>(const Bandwidth&) const = default;
};

}  // namespace simclock

#pragma once

#include <bit>
#include <numbers>

#include "base/random.h"

namespace simclock {

// A draw with mean 1. It takes its own logarithm, since the C library's last bit may differ between processors.
inline double draw_exponential(Random& random) {
  const uint64_t word = random.next() | 1;
  const int halvings = std::countl_zero(word);
  const double mantissa = static_cast<double>((word << halvings) >> 11) * 0x1p-53;  // From 0.5 to 1.
  const double z = (1 - mantissa) / (1 + mantissa);
  const double square = z * z;
  return halvings * std::numbers::ln2 +
         2 * z * (1 + square * (1.0 / 3 + square * (1.0 / 5 + square * (1.0 / 7 + square / 9))));
}

}  // namespace simclock

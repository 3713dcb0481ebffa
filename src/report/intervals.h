#pragma once

#include <cstddef>
#include <optional>
#include <span>

namespace simclock::report {

// A mean of independent samples, with its 95% confidence interval by Student's t.
struct Estimate {
  size_t samples = 0;
  double mean = 0;               // If there are any.
  std::optional<double> margin;  // On each side. One sample gives none.
};

Estimate estimate_mean(std::span<const long double> samples);

}  // namespace simclock::report

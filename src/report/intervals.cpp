#include "report/intervals.h"

#include <boost/math/distributions/students_t.hpp>
#include <cmath>

namespace simclock::report {

Estimate estimate_mean(std::span<const long double> samples) {
  if (samples.size() < 2) {
    return {samples.size(), samples.empty() ? 0 : static_cast<double>(samples.front())};
  }
  const auto count = static_cast<long double>(samples.size());
  // From the first, so that equal samples have no spread, and large ones keep theirs.
  long double offset = 0;
  for (const long double sample : samples) {
    offset += sample - samples.front();
  }
  offset /= count;
  long double squares = 0;
  for (const long double sample : samples) {
    squares += std::pow(sample - samples.front() - offset, 2);
  }
  const double factor = quantile(boost::math::students_t(static_cast<double>(samples.size() - 1)), 0.975);
  return {samples.size(), static_cast<double>(samples.front() + offset),
          static_cast<double>(factor * std::sqrt(squares / (count - 1) / count))};
}

}  // namespace simclock::report

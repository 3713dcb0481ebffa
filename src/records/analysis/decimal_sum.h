#pragma once

#include <span>

namespace simclock::records {

// Adds the shortest decimals that give these finite values, and divides, with no rounding until the end. So 0.1, 0.2
// and -0.3 make 0, and the mean of 0.1, 0.2 and 0.3 is 0.2.
double decimal_sum(std::span<const double> values, size_t divisor);

}  // namespace simclock::records

#pragma once

#include <span>

namespace simclock::records {

// Adds the shortest decimals that give these finite values, with no rounding until the end. So 0.1, 0.2 and -0.3 make
// 0.
double decimal_sum(std::span<const double> values);

}  // namespace simclock::records

#pragma once

// How the text of numbers becomes one figure.

#include <limits>
#include <optional>
#include <span>
#include <string_view>

#include "scenario/scenario.h"

namespace simclock::records {

inline constexpr double kNoNumber = std::numeric_limits<double>::quiet_NaN();

// Such as a time in nanoseconds. On x86-64 a long double holds it exactly.
bool is_large_whole(long double number);

// NaN if it is none. A full stop after it ends a sentence.
long double number_in(std::string_view text);

// If all are whole numbers of up to 64 bits.
std::optional<long double> whole_sum(std::span<const long double> values);
double binary_sum(std::span<const long double> values);

// It may reorder the values. With none, only a count is a number.
long double reduce(scenario::Metric::Reduction reduction, std::span<long double> values);

}  // namespace simclock::records

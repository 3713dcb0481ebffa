#include "records/analysis/decimal_sum.h"

#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>
#include <cstdlib>
#include <map>
#include <string>

namespace simclock::records {
namespace {

struct Decimal {
  int64_t digits = 0;  // At most 17.
  int exponent = 0;
};

Decimal decimal_of(double value) {
  std::array<char, 32> text{};
  std::to_chars(text.begin(), text.end(), std::abs(value), std::chars_format::scientific);
  Decimal decimal{.exponent = 1};
  const char* at = text.data();
  for (; *at != 'e'; ++at) {
    if (*at != '.') {
      decimal = {decimal.digits * 10 + (*at - '0'), decimal.exponent - 1};
    }
  }
  return {value < 0 ? -decimal.digits : decimal.digits,
          decimal.exponent + static_cast<int>(std::strtol(at + 1, nullptr, 10))};
}

}  // namespace

double decimal_sum(std::span<const double> values, size_t divisor) {
  using Whole = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;
  std::map<int, Whole, std::greater<>> by_exponent;
  for (const double value : values) {
    const auto [digits, exponent] = decimal_of(value);
    by_exponent[exponent] += digits;
  }
  Whole sum;
  int unit = by_exponent.empty() ? 0 : by_exponent.begin()->first;
  for (const auto& [exponent, digits] : by_exponent) {
    for (; unit > exponent; --unit) {
      sum *= 10;
    }
    sum += digits;
  }
  constexpr int kDigitsOfQuotient = 60;
  sum = sum * pow(Whole(10), kDigitsOfQuotient) / divisor;
  return std::strtod((sum.str() + 'e' + std::to_string(unit - kDigitsOfQuotient)).c_str(), nullptr);
}

}  // namespace simclock::records

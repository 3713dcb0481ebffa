#include "records/analysis/reductions.h"

#include <re2/re2.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>

#include "records/analysis/decimal_sum.h"

namespace simclock::records {
namespace {

long double sum_over(std::span<const long double> values, size_t divisor) {
  const double sum = binary_sum(values);
  const auto count = static_cast<double>(divisor);
  if (const auto whole = whole_sum(values)) {
    return *whole == sum ? sum / count : *whole / count;
  }
  return std::isfinite(sum) ? decimal_sum(std::vector<double>(values.begin(), values.end()), divisor) : sum;
}

// By nearest rank, so it is always a number that was printed.
long double quantile(std::span<long double> values, size_t thousandths) {
  const size_t rank = std::max<size_t>((values.size() * thousandths + 999) / 1000, 1) - 1;
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(rank));
  return values[rank];
}

}  // namespace

bool is_large_whole(long double number) {
  return std::abs(number) >= 0x1p53L && number >= -0x1p63L && number < 0x1p64L && number == std::trunc(number);
}

long double number_in(std::string_view text) {
  static const RE2 kNumber(R"(\s*(.*?)[.,\s]*)");
  double value = 0;
  // Nearly all are plain, and there may be a hundred million.
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_plain = error == std::errc{} && end == text.end();
  if (!(is_plain || RE2::FullMatch({text.data(), text.size()}, kNumber, &value)) || !std::isfinite(value)) {
    return kNoNumber;
  }
  const long double exact = std::abs(value) < 0x1p53 ? 0 : std::strtold(std::string(text).c_str(), nullptr);
  return is_large_whole(exact) ? exact : value;
}

std::optional<long double> whole_sum(std::span<const long double> values) {
  __int128_t sum = 0;
  for (const long double value : values) {
    if (value != std::trunc(value) || std::abs(value) >= 0x1p64L) {
      return std::nullopt;
    }
    sum += static_cast<__int128_t>(value);
  }
  return static_cast<long double>(sum);
}

double binary_sum(std::span<const long double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0,
                         [](double so_far, long double value) { return so_far + static_cast<double>(value); });
}

long double reduce(scenario::Metric::Reduction reduction, std::span<long double> values) {
  using enum scenario::Metric::Reduction;
  if (values.empty() && reduction != kCount) {
    return kNoNumber;
  }
  switch (reduction) {
    case kLast:
      return values.back();
    case kFirst:
      return values.front();
    case kMin:
      return quantile(values, 0);
    case kMax:
      return quantile(values, 1000);
    case kSum:
      return sum_over(values, 1);
    case kMean:
      return sum_over(values, values.size());
    case kMedian:
      return quantile(values, 500);
    case kP90:
      return quantile(values, 900);
    case kP99:
      return quantile(values, 990);
    case kP999:
      return quantile(values, 999);
    case kCount:
      break;
  }
  return static_cast<long double>(values.size());
}

}  // namespace simclock::records

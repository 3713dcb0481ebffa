#include "scenario/document/spelling.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <numeric>
#include <tuple>

namespace simclock::scenario {
namespace {

// Counts insertions, deletions, replacements and swaps of neighbours.
size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  std::vector<size_t> above = row;
  std::vector<size_t> two_above = row;
  for (size_t i = 1; i <= a.size(); ++i) {
    two_above.swap(above);
    above.swap(row);
    row[0] = i;
    for (size_t j = 1; j <= b.size(); ++j) {
      row[j] = std::min({above[j] + 1, row[j - 1] + 1, above[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
        row[j] = std::min(row[j], two_above[j - 2] + 1);
      }
    }
  }
  return row.back();
}

// Empty if nothing is close.
std::string_view closest(std::string_view name, std::span<const std::string_view> known) {
  constexpr size_t kLongestCompared = 64;
  const auto comparable = [](std::string_view text) {
    return boost::to_lower_copy(std::string(text.substr(0, kLongestCompared)));
  };
  const std::string wanted = comparable(name);
  std::tuple<size_t, std::string_view> best{(wanted.size() + 1) / 3 + 1, ""};
  for (const std::string_view candidate : known) {
    best = std::min(best, {edit_distance(wanted, comparable(candidate)), candidate});
  }
  return std::get<1>(best);
}

}  // namespace

std::string unknown_name(std::string_view what, std::string_view name, std::span<const std::string_view> known) {
  constexpr size_t kMostListed = 48;  // Enough for the keys of a guest.
  std::string complaint = fmt::format("unknown {} '{}'", what, name);
  if (const std::string_view meant = closest(name, known); !meant.empty()) {
    return fmt::format("{}; did you mean '{}'?", complaint, meant);
  }
  if (known.empty() || known.size() > kMostListed) {
    return complaint;
  }
  std::vector<std::string_view> sorted(known.begin(), known.end());
  std::ranges::sort(sorted);
  return fmt::format("{}; the choices are: {}", complaint, fmt::join(sorted, ", "));
}

}  // namespace simclock::scenario

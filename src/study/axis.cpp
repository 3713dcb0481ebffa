#include "study/axis.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::study {
namespace {

using scenario::kMaxRunsInAStudy;

constexpr size_t kLongestFolderName = 100;

// The place of the quote that closes the one at `open`. The apostrophes of o'neil,d'arcy are their own ends.
size_t end_of_quoted(std::string_view list, size_t open) {
  const auto is_in_a_word = [&](size_t at) {
    return at < list.size() && (std::isalnum(static_cast<uint8_t>(list[at])) != 0 || isascii(list[at]) == 0);
  };
  size_t close = open + 1;
  while (close < list.size() && list[close] != list[open]) {
    close += list[open] == '"' && list[close] == '\\' ? 2 : 1;
  }
  const bool is_closed = close < list.size();
  if (open > 0 && is_in_a_word(open - 1) && (!is_closed || is_in_a_word(close + 1))) {
    return open;
  }
  if (!is_closed) {
    throw InputError(fmt::format("{} has a {} that is not closed", list, list[open]));
  }
  return close;
}

std::vector<std::string> split_values(std::string_view list) {
  std::vector<std::string> values;
  size_t begin = 0;
  int depth = 0;
  for (size_t at = 0; at < list.size(); ++at) {
    const char each = list[at];
    if (each == '"' || each == '\'') {
      at = end_of_quoted(list, at);
    } else if (each == ',' && depth == 0) {
      values.emplace_back(list.substr(begin, at - begin));
      begin = at + 1;
    }
    depth = std::max(0, depth + int{each == '[' || each == '{'} - int{each == ']' || each == '}'});
  }
  if (depth > 0) {
    throw InputError(fmt::format("{} has a bracket that is not closed; put quotes around such a value", list));
  }
  values.emplace_back(list.substr(begin));
  return values;
}

// As in a shell's {08..10}, a leading zero at either end pads all the numbers.
size_t width_of_range(const std::string& range) {
  const auto [first, last] = scenario::split_range(range);
  return RE2::PartialMatch(range, R"(\b0\d)") ? std::max(first.size(), last.size()) : 1;
}

// Only whole numbers make a range, so `0s..100ms` stays one value, for a key that takes such a range itself.
void add_value_or_range(Axis& axis, const std::string& written) {
  int64_t first = 0;
  int64_t last = 0;
  if (written.empty()) {
    throw InputError(fmt::format("{} has an empty value", axis.key));
  }
  if (RE2::FullMatch(written, R"(-?\d+\.{3,}-?\d+)")) {
    throw InputError(fmt::format("'{}' is not a range: write just two dots between its ends", written));
  }
  if (!RE2::FullMatch(written, R"((-?\d+)\.\.(-?\d+))", &first, &last)) {
    axis.values.push_back(written);
    return;
  }
  const uint64_t steps = static_cast<uint64_t>(last) - static_cast<uint64_t>(first);
  if (last < first || steps >= kMaxRunsInAStudy) {
    throw InputError(fmt::format("'{}' must go upwards, and make at most {} values", written, kMaxRunsInAStudy));
  }
  const size_t width = width_of_range(written);
  for (uint64_t step = 0; step <= steps; ++step) {
    axis.values.push_back(fmt::format("{:0{}}", first + static_cast<int64_t>(step), width));
  }
}

}  // namespace

Axis parse_seed_axis(std::string_view list) {
  Axis axis{std::string(kSeedKey)};
  for (const uint64_t seed : scenario::parse_seeds(list)) {
    axis.values.push_back(std::to_string(seed));
  }
  return axis;
}

Axis parse_axis(std::string_view text) {
  const size_t equals = text.find('=');
  if (equals == 0 || equals == text.npos) {
    throw InputError(fmt::format("'{}' is not KEY=VALUES, such as vars.timeout=100,200 or fault_seed=1..20", text));
  }
  Axis axis{std::string(text.substr(0, equals))};
  if (axis.key == kSeedKey) {
    return parse_seed_axis(text.substr(equals + 1));
  }
  for (const std::string& written : split_values(text.substr(equals + 1))) {
    add_value_or_range(axis, boost::trim_copy(written));
  }
  std::set<std::string> seen;
  std::erase_if(axis.values, [&](const std::string& value) { return !seen.insert(value).second; });
  return axis;
}

std::vector<Point> combinations(const std::vector<Axis>& axes) {
  std::vector<Point> points(1);
  for (const Axis& axis : axes) {
    if (std::ranges::count(axes, axis.key, &Axis::key) > 1) {
      throw InputError(fmt::format("{} is varied twice", axis.key));
    }
    if (points.size() * axis.values.size() > kMaxRunsInAStudy) {
      throw InputError(fmt::format("a study may have at most {} runs", kMaxRunsInAStudy));
    }
    std::vector<Point> longer;
    for (const Point& point : points) {
      for (const std::string& value : axis.values) {
        longer.emplace_back(point).push_back(value);
      }
    }
    points = std::move(longer);
  }
  return points;
}

std::string folder_name(const std::vector<std::string>& keys, const Point& point, bool may_clash) {
  static const RE2 kOfTheStudy(R"(^warm-up\.|\.(log|log\.detached|cluster\.yaml(\..*)?|set-aside-\d+)$)");
  static const RE2 kUnsafe("[^A-Za-z0-9.%+-]+");
  std::string name;
  bool is_exact = true;
  for (size_t axis = 0; axis < keys.size(); ++axis) {
    std::string key = keys[axis].substr(keys[axis].rfind('.') + 1);
    std::string value = point[axis];
    RE2::GlobalReplace(&key, kUnsafe, "_");
    is_exact &= RE2::GlobalReplace(&value, kUnsafe, "+") == 0;
    name += fmt::format("{}{}-{}", name.empty() ? "" : "_", key, value);
  }
  if (is_exact && name.size() <= kLongestFolderName && (may_clash || !RE2::PartialMatch(name, kOfTheStudy))) {
    return name;
  }
  const uint64_t hash = hash64(as_view(fmt::format("{}", fmt::join(point, "\n"))));
  return fmt::format("{:.{}}_{:016x}", name, kLongestFolderName, hash);
}

}  // namespace simclock::study

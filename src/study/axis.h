#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace simclock::study {

inline constexpr std::string_view kSeedKey = "seed";

// A key of the scenario, as for --set, and the values that a study gives it.
struct Axis {
  std::string key;
  std::vector<std::string> values;
};

// One run's value on each axis.
using Point = std::vector<std::string>;

// From KEY=1,2,5 or KEY=1..20. A comma inside brackets or quotes is part of its value. Throws InputError.
Axis parse_axis(std::string_view text);
Axis parse_seed_axis(std::string_view list);

// Every combination, with the last axis changing fastest. Throws InputError if a key comes twice or they are too many.
std::vector<Point> combinations(const std::vector<Axis>& axes);

// The name of a point's results folder, such as timeout-500_seed-3. No other point has it, nor any file
// of the study's own, unless it `may_clash` as in releases up to 0.3.0.
std::string folder_name(const std::vector<std::string>& keys, const Point& point, bool may_clash);

}  // namespace simclock::study

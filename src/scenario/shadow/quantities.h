#pragma once

// Shadow writes quantities as we do, except that a bare number is in seconds, and a bandwidth may leave
// out the word bit.

#include <algorithm>
#include <array>
#include <string>

#include "scenario/units.h"

namespace simclock::scenario {

inline std::string with_shadow_unit(const std::string& text, const char* unit) {
  return text.find_first_not_of("+0123456789 ") == std::string::npos ? text + unit : text;
}

inline Duration parse_shadow_time(const std::string& text) { return parse_duration(with_shadow_unit(text, "s")); }
inline Bandwidth parse_shadow_bandwidth(const std::string& text) {
  constexpr std::array kPrefixEndings{"K", "M", "G", "T", "i", "kilo", "mega", "giga", "tera"};
  const bool only_prefix = std::ranges::any_of(kPrefixEndings, [&](const char* end) { return text.ends_with(end); });
  return parse_bandwidth(only_prefix ? text + "bit" : with_shadow_unit(text, "bit"));
}

}  // namespace simclock::scenario

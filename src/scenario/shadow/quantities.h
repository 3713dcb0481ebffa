#pragma once

// Shadow writes quantities as we do, except that a bare number is in seconds, or in bits a second.

#include <string>

#include "scenario/units.h"

namespace simclock::scenario {

inline std::string with_shadow_unit(const std::string& text, const char* unit) {
  return text.find_first_not_of("0123456789") == std::string::npos ? text + unit : text;
}

inline Duration parse_shadow_time(const std::string& text) { return parse_duration(with_shadow_unit(text, "s")); }
inline Bandwidth parse_shadow_bandwidth(const std::string& text) {
  return parse_bandwidth(with_shadow_unit(text, "bps"));
}

}  // namespace simclock::scenario

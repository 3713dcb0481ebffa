#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace simclock {

// Needs no locale, so a guest's kernel may use it.
inline std::string lower_case(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](char c) { return c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c; });
  return lower;
}

}  // namespace simclock

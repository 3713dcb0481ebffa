#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// "unknown WHAT 'NAME'", then the known name that was probably meant, or else all of them if they are few.
std::string unknown_name(std::string_view what, std::string_view name, std::span<const std::string_view> known);

template <class Map>
std::vector<std::string_view> keys_of(const Map& map) {
  std::vector<std::string_view> keys;
  keys.reserve(map.size());
  for (const auto& entry : map) {
    keys.emplace_back(entry.first);
  }
  return keys;
}

}  // namespace simclock::scenario

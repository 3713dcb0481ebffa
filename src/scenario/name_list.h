#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// For people: the first few of the guests' names, and how many more there are.
inline std::string list_of(const Scenario& scenario, const std::vector<GuestId>& guests) {
  constexpr size_t kMostNamed = 4;
  std::vector<std::string_view> names;
  for (size_t at = 0; at < std::min(guests.size(), kMostNamed); ++at) {
    names.emplace_back(scenario.guests[guests[at]].name);
  }
  return fmt::format("{}{}", fmt::join(names, ", "),
                     guests.size() > kMostNamed ? fmt::format(" and {} more", guests.size() - kMostNamed) : "");
}

}  // namespace simclock::scenario

#include "tcp/options.h"

#include <algorithm>
#include <array>

namespace simclock::tcp {
namespace {

constexpr std::array<std::string_view, 3> kCongestionNames = {"cubic", "reno", "dctcp"};

}  // namespace

std::string_view name_of(Congestion congestion) { return kCongestionNames[static_cast<size_t>(congestion)]; }

std::optional<Congestion> congestion_named(std::string_view name) {
  const auto* found = std::ranges::find(kCongestionNames, name);
  if (found == kCongestionNames.end()) {
    return std::nullopt;
  }
  return static_cast<Congestion>(found - kCongestionNames.begin());
}

}  // namespace simclock::tcp

#include "network/background.h"

#include <algorithm>
#include <cmath>

#include "base/exponential.h"

namespace simclock::network {

Background::Background(const BackgroundRates& rates) : rates_(rates) {
  for (const auto& [from, rate] : rates) {
    peak_rate_ = std::max(peak_rate_, rate);
  }
}

// In packets' times: a queue fills or drains in its length over the distance from full load, and settles in one over
// that distance squared.
void Background::forget_distant_past(Instant now, const scenario::LinkSpec& link) {
  const auto length = static_cast<double>(link.queue.in_packets ? link.queue.amount : link.queue.amount / kMtu);
  const double distance = std::max(
      std::abs(1 - static_cast<double>(peak_rate_) / static_cast<double>(link.bandwidth.bits_per_second)), 1e-6);
  const double packets = std::min(2 * length / distance + 40 / (distance * distance), 40 * length + 1000);
  const double memory = packets * static_cast<double>(link_time(link.bandwidth, kMtu).count());
  if (static_cast<double>((now - drawn_until).count()) > memory) {
    drawn_until = now - Duration{static_cast<int64_t>(memory)};
  }
}

// The wait for the next has no memory, so a draw that goes past the end of a stretch is thrown away.
std::optional<Instant> Background::draw_until(Instant now, Random& random) {
  const auto bit_nanoseconds = static_cast<double>(link_time({1}, kMtu).count());
  while (drawn_until < now) {
    const auto later = rates_.upper_bound(drawn_until);
    const Instant end = later == rates_.end() ? now : std::min(now, later->first);
    if (const int64_t rate = later == rates_.begin() ? 0 : std::prev(later)->second; rate > 0) {
      const double gap = draw_exponential(random) * bit_nanoseconds / static_cast<double>(rate);
      if (gap < static_cast<double>((end - drawn_until).count())) {
        return drawn_until += Duration{std::llround(gap)};
      }
    }
    drawn_until = end;
  }
  return std::nullopt;
}

}  // namespace simclock::network

#include "network/background.h"

#include <algorithm>
#include <cmath>

#include "base/exponential.h"

namespace simclock::network {
namespace {

// After how many packets' times a queue is the same, however full it began. It fills or drains in its length over the
// distance from full load, and settles in one over that distance squared. Near full load it wanders from end to end in
// its length squared. One more length is added, since a change of the link acts on packets that long before it comes.
double packets_remembered(double load, const scenario::QueueSize& queue, size_t mtu) {
  const double length = static_cast<double>(queue.in_packets ? queue.amount : queue.amount / mtu) + 2;
  const double distance = std::max(std::abs(1 - load), 1e-9);
  return std::min(2 * length / distance + 40 / (distance * distance), 2 * length * length + 1000) + length;
}

}  // namespace

void Background::begin_whole_stretch(Instant latest) {
  const auto later = rates_.upper_bound(drawn_until);
  stretch_end_ = later == rates_.end() ? latest : std::min(latest, later->first);
  rate_ = later == rates_.begin() ? 0 : std::prev(later)->second;
}

void Background::begin_stretch(Instant emptied, Instant latest, const scenario::LinkSpec& link, Random& random) {
  begin_whole_stretch(latest);
  const double load = static_cast<double>(rate_) / static_cast<double>(link.bandwidth.bits_per_second);
  const Duration packet_time = link_time(link.bandwidth, mtu_);
  const double memory = packets_remembered(load, link.queue, mtu_) * static_cast<double>(packet_time.count());
  if (rate_ > 0 && static_cast<double>((stretch_end_ - emptied - packet_time).count()) > memory) {
    // A link that is never idle keeps the beat of its first packet, which must not be tied to the guest's.
    drawn_until = stretch_end_ - Duration{static_cast<int64_t>(memory)} - Duration{random.below(packet_time.count())};
  }
}

// It gives wrong queues, and must stay as it is: the records of those releases can be replayed in no other way.
void Background::skip_by_peak_rate(Instant now, const scenario::LinkSpec& link) {
  if (!peak_rate_) {
    peak_rate_ = std::ranges::max_element(rates_, {}, &BackgroundRates::value_type::second)->second;
  }
  const auto length = static_cast<double>(link.queue.in_packets ? link.queue.amount : link.queue.amount / mtu_);
  const double distance = std::max(
      std::abs(1 - static_cast<double>(*peak_rate_) / static_cast<double>(link.bandwidth.bits_per_second)), 1e-6);
  const double packets = std::min(2 * length / distance + 40 / (distance * distance), 40 * length + 1000);
  const double memory = packets * static_cast<double>(link_time(link.bandwidth, mtu_).count());
  if (static_cast<double>((now - drawn_until).count()) > memory) {
    drawn_until = now - Duration{static_cast<int64_t>(memory)};
  }
}

// The wait for the next has no memory, so a draw that goes past the end of a stretch is thrown away.
std::optional<Instant> Background::draw(Random& random) {
  if (rate_ > 0) {
    const auto bit_nanoseconds = static_cast<double>(link_time({1}, mtu_).count());
    const double gap = draw_exponential(random) * bit_nanoseconds / static_cast<double>(rate_);
    if (gap < static_cast<double>((stretch_end_ - drawn_until).count())) {
      return drawn_until += Duration{std::llround(gap)};
    }
  }
  drawn_until = stretch_end_;
  return std::nullopt;
}

}  // namespace simclock::network

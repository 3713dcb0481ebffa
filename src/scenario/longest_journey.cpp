#include "scenario/longest_journey.h"

#include <fmt/format.h>

#include "base/error.h"
#include "scenario/limits.h"

namespace simclock::scenario {

void LongestJourney::SlowestLink::add(const LinkSpec& spec, size_t mtu) {
  const auto largest_on_the_link = static_cast<double>(mtu + kLinkOverheadBytes);
  // A limit in bytes leaves out each packet's overhead, so the smallest packets take longest.
  constexpr double kMostForAByte = static_cast<double>(kIpHeaderBytes + kLinkOverheadBytes) / kIpHeaderBytes;
  const double queued =
      static_cast<double>(spec.queue.amount) * (spec.queue.in_packets ? largest_on_the_link : kMostForAByte);
  latency_ = std::max(latency_, spec.latency + spec.jitter);
  reorder_delay_ = std::max(reorder_delay_, spec.reorder_delay);
  bytes_ = std::max(bytes_, queued + 2 * largest_on_the_link);
  bits_a_second_ = std::min(bits_a_second_, spec.bandwidth.bits_per_second);
}

double LongestJourney::SlowestLink::seconds() const {
  return in_seconds(latency_ + reorder_delay_) + 8 * bytes_ / static_cast<double>(std::max(bits_a_second_, 1UL));
}

LongestJourney::LongestJourney(const Scenario& scenario)
    : network_(scenario.network), access_links_(scenario.guests.size()), links_(network_.links.size()) {
  for (GuestId guest = 0; guest < access_links_.size(); ++guest) {
    add(guest, scenario.guests[guest].first_settings());
  }
  for (LinkId link = 0; link < links_.size(); ++link) {
    add({kStart, link, network_.links[link].spec});
  }
}

void LongestJourney::add(GuestId guest, const GuestSettings& settings) {
  access_links_[guest].add(settings.downlink, network_.mtu);
  access_links_[guest].add(settings.uplink, network_.mtu);
  slowest_access_link_ = std::max(slowest_access_link_, access_links_[guest].seconds());
}

void LongestJourney::add(const LinkChange& change) {
  SlowestLink& link = links_[change.link];
  all_links_ -= link.seconds();
  link.add(network_.spec_towards(change.spec, 0), network_.mtu);
  link.add(network_.spec_towards(change.spec, 1), network_.mtu);
  all_links_ += link.seconds();
  slowest_link_ = std::max(slowest_link_, link.seconds());
}

Duration LongestJourney::time() const {
  const double fabric = std::min(all_links_, slowest_link_ * static_cast<double>(network_.routers.size()));
  // The uplink counts twice, since a guest's own queue comes before it.
  const double seconds = std::min(3 * slowest_access_link_ + fabric, in_seconds(kForever));
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

void check_longest_journey(const Scenario& scenario) {
  LongestJourney journey(scenario);
  for (const LinkChange& change : scenario.network.changes) {
    journey.add(change);
  }
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    for (const GuestEvent& event : scenario.guests[guest].events) {
      if (event.kind == GuestEvent::Kind::kSet) {
        journey.add(guest, scenario.changes[event.value].values);
      }
    }
  }
  if (journey.time() > kMaxJourney) {
    throw InputError(
        fmt::format("full queues could hold a packet for longer than the limit of {} years; give the slowest links a "
                    "shorter `queue` "
                    "or more `bandwidth`, or set them `down`",
                    kMaxJourney.count()));
  }
}

}  // namespace simclock::scenario

#include "engine/plan/host_sites.h"

#include <algorithm>

namespace simclock::engine {
namespace {

// Anything less may be a bad moment on a busy network.
constexpr int kFarFactor = 10;
constexpr Duration kLeastFarRoundTrip = 2ms;

}  // namespace

HostSites::HostSites(const PlanRequest& request) : within_a_site_(request.host_round_trip) {
  uint32_t site = 0;
  for (const HostOffer& offer : request.hosts) {
    sites_.push_back(site);
    if (offer.round_trip_to_next >= std::max(within_a_site_ * kFarFactor, kLeastFarRoundTrip)) {
      between_sites_ = std::max(between_sites_, offer.round_trip_to_next);
      ++site;
    }
  }
  // The stretch after the last long round trip goes on into the first.
  std::ranges::replace(sites_, site, 0U);
}

Duration HostSites::round_trip_among(std::span<const uint32_t> hosts) const {
  const bool at_one_site = std::ranges::all_of(hosts, [&](uint32_t host) { return sites_[host] == sites_[hosts[0]]; });
  return at_one_site ? within_a_site_ : between_sites_;
}

}  // namespace simclock::engine

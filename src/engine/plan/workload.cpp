#include "engine/plan/workload.h"

#include <numeric>

#include "engine/plan/cost_model.h"

namespace simclock::engine {
namespace {

// Of the assumed load. Guests that were idle must still be shared out.
constexpr double kLeastLoad = 0.005;

}  // namespace

Workload::Workload(const Traffic& traffic, size_t guests, std::span<const double> measured) : traffic_(traffic) {
  const double hop_seconds = traffic.hop_seconds();
  const double packet_seconds = cost::kWakeUpSeconds + hop_seconds;
  const double assumed = cost::kAssumedPacketsOfAGuest * packet_seconds;
  by_guest_.assign(guests, assumed);
  std::ranges::transform(measured, by_guest_.begin(),
                         [&](double load) { return std::max(load, assumed * kLeastLoad); });
  total_ = std::reduce(by_guest_.begin(), by_guest_.end());
  // A guest that is busier than assumed is more likely to be computing than sending.
  packets_of_a_guest_ = std::min(mean_of_a_guest(), assumed) / packet_seconds;
  share_of_hops_ = total_ > 0 ? packets_of_a_guest_ * hop_seconds / mean_of_a_guest() : 0;
}

double Workload::of_relay(size_t guests, size_t hosts) const {
  const double share_for_other_hosts = 1 - 1.0 / hosts;
  return guests * packets_of_a_guest_ * share_for_other_hosts * cost::kRelayedPacketSeconds;
}

double Workload::of_ghosts() const { return by_guest_.size() * packets_of_a_guest_ * cost::kGhostSeconds; }

}  // namespace simclock::engine

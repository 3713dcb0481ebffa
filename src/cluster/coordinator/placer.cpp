#include "cluster/coordinator/placer.h"

#include <algorithm>

namespace simclock::cluster {

Placer::Placer(const scenario::Scenario& scenario, RunSettings settings)
    : settings_(std::move(settings)),
      planner_(std::async(std::launch::async, [&] { return std::make_shared<const engine::Planner>(scenario); })) {}

void Placer::note_host(HostId host, const Contact& contact) {
  const Capacity& capacity = contact.facts.capacity;
  const uint32_t machine = machines_.try_emplace(capacity.machine, machines_.size()).first->second;
  memory_[machine] = std::max(memory_[machine], capacity.memory_bytes);
  offers_.resize(std::max<size_t>(offers_.size(), host + 1));
  offers_[host] = {.cores = capacity.cores, .machine = machine, .core_limit = settings_.core_limit};
  if (contact.joined.round_trip) {
    round_trips_.insert(std::ranges::upper_bound(round_trips_, *contact.joined.round_trip), *contact.joined.round_trip);
  }
}

engine::Plan Placer::plan(const Hosts& members) {
  engine::PlanRequest request{.hosts = offers_, .placement = settings_.placement};
  for (HostId host = 0; host < request.hosts.size(); ++host) {
    engine::HostOffer& offer = request.hosts[host];
    offer.cores = members.contains(host) ? offer.cores : 0;
    offer.memory_bytes = memory_[offer.machine];
  }
  if (!round_trips_.empty()) {
    request.host_round_trip = std::max(request.host_round_trip, round_trips_[round_trips_.size() / 2]);
  }
  return planner_.get()->plan(request);
}

}  // namespace simclock::cluster

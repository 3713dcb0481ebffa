#pragma once

#include <future>
#include <map>
#include <memory>

#include "cluster/coordinator/contact.h"
#include "engine/planner.h"

namespace simclock::cluster {

// Tells the planner what is known of the hosts.
class Placer {
 public:
  // Starts to work out routes in the background. `scenario` must outlive it.
  Placer(const scenario::Scenario& scenario, RunSettings settings);

  void note_host(HostId host, const Contact& contact);
  // A small number that hosts on one machine share.
  [[nodiscard]] uint32_t machine_of(HostId host) const { return offers_.at(host).machine; }

  // Throws InputError if the guests cannot fit.
  engine::Plan plan(const Hosts& members);

 private:
  RunSettings settings_;
  std::shared_future<std::shared_ptr<const engine::Planner>> planner_;
  std::vector<engine::HostOffer> offers_;
  std::map<uint64_t, uint32_t> machines_;
  std::map<uint32_t, uint64_t> memory_;  // The most that each machine has had free, since our own guests take some.
  std::vector<Duration> round_trips_;
};

}  // namespace simclock::cluster

#pragma once

#include <future>
#include <map>
#include <memory>

#include "cluster/coordinator/hosts/booker.h"
#include "cluster/coordinator/planning/balancer.h"
#include "cluster/protocol/stock_book.h"
#include "cluster/store/setup.h"
#include "engine/planner.h"

namespace simclock::cluster {

// Spares get guests only while fewer than `hosts` others can have them.
struct Roles {
  Hosts spares;
  size_t hosts = 0;
};

// Tells the planner what is known of the hosts and the guests.
class PlanSource {
 public:
  // What a plan is to start from.
  struct Situation {
    const Hosts& members;
    const StockBook& stocks;
    const CheckpointManifest& from;
    Hosts barred;  // From having guests.
  };

  // `scenario` must outlive it.
  PlanSource(const scenario::Scenario& scenario, RunSettings settings)
      : scenario_(scenario),
        settings_(std::move(settings)),
        roles_{{settings_.spares.begin(), settings_.spares.end()},
               settings_.spares.empty() ? 0 : settings_.spares.front()} {}

  // Starts to work out routes in the background. It must be called before a plan is asked for.
  void start_planner(bool hosts_are_local);

  // From now on, plans keep clear of other runs on these hosts, and book the cores that they use.
  void share_hosts(const AddressBook& address_book) { booker_.emplace(address_book); }

  void note_roles(Roles roles) { roles_ = std::move(roles); }
  void note_spare(HostId host) { roles_.spares.insert(host); }
  void note_host(HostId host, const Facts& facts);
  void note_measurements(Measurements measured) { measured_ = std::move(measured); }
  // Later plans move as few of its guests as they can.
  void note_present(const engine::Plan& plan);
  // A small number that hosts on one machine share.
  [[nodiscard]] uint32_t machine_of(HostId host) const { return offers_.at(host).machine; }

  // These throw InputError if the guests cannot fit.
  [[nodiscard]] engine::PlanRequest request(const Hosts& members, const Hosts& barred = {}) const;
  [[nodiscard]] engine::PlanRequest request(const Situation& situation) const;
  [[nodiscard]] engine::Plan plan(const Situation& situation);
  // Books the cores of the plan before the last again.
  void take_back_plan();
  [[nodiscard]] engine::Plan sketch(const Situation& situation) const;
  // For speed. It keeps the guests where they are if moving them would crowd a disk.
  [[nodiscard]] engine::Plan sketch_move(const Situation& situation, const Measurements& measured,
                                         const engine::Plan& present) const;
  [[nodiscard]] bool has_room_to_rehearse(const Situation& situation, const engine::Plan& plan) const;
  // Whether `next` leaves the disks room for a checkpoint, and much more of it than `present` does.
  [[nodiscard]] bool makes_room_for_checkpoints(const Situation& situation, const engine::Plan& present,
                                                const engine::Plan& next) const;
  // Whether its fullest memory or disk is much emptier.
  [[nodiscard]] bool makes_room_for_guests(const Situation& situation, const engine::Plan& present,
                                           const engine::Plan& next) const;

 private:
  void book(const Situation& situation);

  const scenario::Scenario& scenario_;
  RunSettings settings_;
  Roles roles_;  // A new run's spares are numbered last.
  std::shared_future<std::shared_ptr<const engine::Planner>> planner_;
  std::vector<engine::HostOffer> offers_;
  std::map<uint64_t, uint32_t> machines_;
  std::map<uint32_t, uint64_t> memory_;      // The most that each machine has had free, since our own guests take some.
  std::map<uint32_t, Duration> core_times_;  // The first of each machine, for the same reason.
  std::vector<Duration> round_trips_;        // In order.
  bool hosts_are_local_ = false;
  uint32_t busy_at_first_ = 0;  // Cores of this machine.
  Measurements measured_;
  std::vector<engine::SeatedWorker> present_;
  std::optional<Booker> booker_;
  std::map<HostId, uint32_t> booked_;  // Cores that this run has.
  std::map<HostId, uint32_t> booked_before_;
  std::map<HostId, uint32_t> taken_;  // Cores that other runs have a better claim to.
};

}  // namespace simclock::cluster

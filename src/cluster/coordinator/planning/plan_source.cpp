#include "cluster/coordinator/planning/plan_source.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/compression.h"
#include "base/error.h"
#include "cluster/agent/idle_cores.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/planning/room_request.h"
#include "engine/plan/cost_model.h"
#include "engine/plan/room.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

// No program with a C library runs in less, so a run that is refused for this could not have worked.
constexpr uint64_t kLeastBytesPerGuest = 160'000;
constexpr double kMuchEmptier = 0.75;

void apply(const Measurements& measured, uint32_t core_limit, uint32_t busy_at_first, engine::PlanRequest& request) {
  request.guest_load = measured.guest_load;
  for (const auto& [host, speed] : measured.speed) {
    request.hosts[host].speed = speed;
  }
  for (engine::HostOffer& offer : request.hosts) {
    offer.core_limit = measured.wants_one_core ? 1 : core_limit;
    offer.busy_cores = measured.guest_load.empty() ? busy_at_first : 0;
  }
  // Such a host is not just slower: workers that split a rack there would wait a stranger's time slice at every step.
  for (const auto& [host, share] : measured.crowded) {
    engine::HostOffer& offer = request.hosts[host];
    offer.busy_cores = offer.cores - static_cast<uint32_t>(offer.cores * share);
  }
  for (engine::HostOffer& offer : request.hosts) {
    for (const auto& [host, quiet] : measured.quiet_cores) {
      if (request.hosts[host].machine == offer.machine) {
        offer.busy_cores = offer.cores - std::min(quiet, offer.cores);
      }
    }
  }
}

void leave_to_others(engine::HostOffer& offer, uint32_t taken) {
  if (taken < offer.cores) {
    offer.cores -= taken;
  } else if (offer.cores > 0) {
    // Well under its fair share, since workers that share cores also wait for each other's turns.
    offer.speed = std::min(offer.speed, offer.cores / (2.0 * (offer.cores + taken)));
  }
}

void check_memory(const scenario::Scenario& scenario, const std::map<uint32_t, uint64_t>& free_by_machine) {
  uint64_t free = 0;
  for (const auto& [machine, bytes] : free_by_machine) {
    free += bytes;
  }
  if (const uint64_t needed = scenario.guests.size() * kLeastBytesPerGuest; free < needed) {
    throw InputError(fmt::format("the hosts have {} of memory free, and {} guests need at least {}",
                                 scenario::format_bytes(free), scenario.guests.size(), scenario::format_bytes(needed)));
  }
}

}  // namespace

void PlanSource::start_planner(bool hosts_are_local) {
  hosts_are_local_ = hosts_are_local;
  // Before its own threads make the cores look busy.
  if (hosts_are_local && scenario_.guests.size() >= engine::cost::kGuestsWorthAWideStart && settings_.core_limit != 1 &&
      allowed_cpus().size() > 1) {
    busy_at_first_ = count_busy_cores();
  }
  planner_ = std::async(std::launch::async, [this] { return std::make_shared<const engine::Planner>(scenario_); });
}

void PlanSource::note_host(HostId host, const Facts& facts) {
  const Capacity& capacity = facts.capacity;
  const uint32_t machine = machines_.try_emplace(capacity.machine, machines_.size()).first->second;
  memory_[machine] = std::max(memory_[machine], capacity.memory_bytes);
  offers_.resize(std::max<size_t>(offers_.size(), host + 1));
  offers_[host] = {.cores = capacity.cores,
                   .machine = machine,
                   .core_limit = settings_.core_limit,
                   .core_time = core_times_.try_emplace(machine, facts.core_time.value_or(0s)).first->second,
                   .round_trip_to_next = facts.round_trip.value_or(0s)};
  if (facts.round_trip) {
    round_trips_.insert(std::ranges::upper_bound(round_trips_, *facts.round_trip), *facts.round_trip);
  }
}

void PlanSource::note_present(const engine::Plan& plan) {
  measured_.back_to.clear();
  present_.clear();
  for (const engine::WorkerSummary& worker : plan.workers) {
    present_.push_back({worker.host, worker.guests});
  }
}

engine::PlanRequest PlanSource::request(const Hosts& members, const Hosts& barred) const {
  engine::PlanRequest request{.hosts = offers_, .placement = settings_.placement, .hosts_are_local = hosts_are_local_};
  request.present = measured_.back_to.empty() ? present_ : measured_.back_to;
  const auto is_spare = [&](HostId host) { return roles_.spares.contains(host); };
  const auto is_usable = [&](HostId host) {
    return members.contains(host) && !barred.contains(host) && offers_[host].cores > 0;
  };
  const size_t usable_hosts =
      std::ranges::count_if(members, [&](HostId host) { return !is_spare(host) && is_usable(host); });
  const bool needs_spares = usable_hosts < roles_.hosts;
  std::map<uint32_t, uint64_t> usable_memory;
  for (HostId host = 0; host < request.hosts.size(); ++host) {
    engine::HostOffer& offer = request.hosts[host];
    if (is_usable(host) && (needs_spares || !is_spare(host))) {
      offer.memory_bytes = usable_memory[offer.machine] = memory_.at(offer.machine);
    } else {
      offer.cores = 0;
    }
  }
  check_memory(scenario_, usable_memory);
  if (!round_trips_.empty()) {
    request.host_round_trip = std::max(request.host_round_trip, round_trips_[round_trips_.size() / 2]);
  }
  apply(measured_, settings_.core_limit, busy_at_first_, request);
  for (const auto& [host, cores] : taken_) {
    leave_to_others(request.hosts[host], cores);
  }
  return request;
}

engine::PlanRequest PlanSource::request(const Situation& situation) const {
  engine::PlanRequest with_room = request(situation.members, situation.barred);
  describe_room(with_room, situation.members, situation.stocks, situation.from, scenario_.guests.size());
  return with_room;
}

bool PlanSource::has_room_to_rehearse(const Situation& situation, const engine::Plan& plan) const {
  engine::PlanRequest beside = request(situation.members, situation.barred);
  describe_room(beside, situation.members, situation.stocks, situation.from, scenario_.guests.size(),
                PresentGuests::kStay);
  return engine::Room(beside, plan.workers).fill() <= engine::kFullHost;
}

bool PlanSource::makes_room_for_checkpoints(const Situation& situation, const engine::Plan& present,
                                            const engine::Plan& next) const {
  const engine::PlanRequest afresh = request(situation);
  return engine::Room(afresh).has_room_for_two_copies() &&
         engine::Room(afresh, next.workers).checkpoint_fill() <=
             std::min(engine::kFullHost, kMuchEmptier * engine::Room(afresh, present.workers).checkpoint_fill());
}

bool PlanSource::makes_room_for_guests(const Situation& situation, const engine::Plan& present,
                                       const engine::Plan& next) const {
  const engine::PlanRequest afresh = request(situation);
  return engine::Room(afresh, next.workers).fill() <= kMuchEmptier * engine::Room(afresh, present.workers).fill();
}

// Commands that start together choose the same hosts. Each host goes to the one that books it first, and the others
// choose again.
void PlanSource::book(const Situation& situation) {
  const Hosts& members = situation.members;
  constexpr int kMostRounds = 16;
  for (const HostId host : members) {
    booked_.try_emplace(host, 0);
  }
  std::erase_if(booked_, [&](const auto& booking) { return !members.contains(booking.first); });
  taken_ = booker_->book(booked_);
  for (int round = 0; round < kMostRounds; ++round) {
    for (auto& [host, cores] : booked_) {
      cores = 0;
    }
    for (const engine::WorkerSummary& worker : planner_.get()->sketch(request(situation)).workers) {
      booked_[worker.host] = std::min(booked_[worker.host] + 1, worker.host_cores);
    }
    const auto expected = std::exchange(taken_, booker_->book(booked_));
    const auto was_beaten = [&](const auto& taken) {
      return booked_[taken.first] > 0 && expected.contains(taken.first) && taken.second > expected.at(taken.first);
    };
    if (std::ranges::none_of(taken_, was_beaten)) {
      taken_ = expected;
      return;
    }
  }
}

void PlanSource::take_back_plan() {
  if (booker_) {
    taken_ = booker_->book(booked_ = booked_before_);
  }
}

engine::Plan PlanSource::plan(const Situation& situation) {
  if (booker_) {
    booked_before_ = booked_;
    book(situation);
  }
  engine::Plan plan = planner_.get()->plan(request(situation));
  plan.details = compress(plan.details);
  return plan;
}

engine::Plan PlanSource::sketch(const Situation& situation) const { return planner_.get()->sketch(request(situation)); }

engine::Plan PlanSource::sketch_move(const Situation& situation, const Measurements& measured,
                                     const engine::Plan& present) const {
  engine::PlanRequest what_if = request(situation);
  apply(measured, settings_.core_limit, busy_at_first_, what_if);
  engine::Plan faster = planner_.get()->sketch(what_if);
  if (engine::Room(what_if, faster.workers).checkpoint_fill() >
      std::max(engine::kComfortableFill, engine::Room(what_if, present.workers).checkpoint_fill())) {
    faster.workers = present.workers;
  }
  return faster;
}

}  // namespace simclock::cluster

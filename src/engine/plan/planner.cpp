#include "engine/planner.h"

#include <malloc.h>

#include "base/serialize.h"
#include "engine/plan/clock_tree.h"
#include "engine/plan/forecast.h"
#include "engine/plan/port_copies.h"
#include "engine/plan/port_workers.h"
#include "engine/plan/retiming.h"
#include "engine/plan/territories.h"

namespace simclock::engine {
namespace {

// Another placement is tried in full only if it promises this much more than the best so far has turned out to give.
constexpr double kWorthTrying = 0.9;
constexpr double kWorthMoreWorkers = 0.5;
constexpr double kWorthMovingAll = 0.87;
constexpr double kWorthCopies = 0.9;

struct Cuts {
  GuestPlacement guests;
  std::vector<PortPlace> ports;
  Lookaheads lookahead;
  double slowdown = 0;
  std::vector<WorkerId> copiers;
};

Cuts rated(const PlanBasis& basis, Cuts cuts) {
  drop_empty_workers(cuts.guests, cuts.ports);
  const PlanBasis its{basis.scenario, basis.turns, basis.workload, cuts.guests};
  cuts.lookahead = find_lookaheads(its, cuts.ports);
  cuts.slowdown = forecast(its, cuts.ports, cuts.lookahead);
  return cuts;
}

Cuts cut_network(const PlanBasis& basis, Duration first_cut) {
  Cuts cuts = rated(basis, {basis.guests, place_ports(basis, first_cut)});
  if (basis.scenario.window > 0ns) {
    Cuts apart{cuts.guests, cuts.ports};
    set_shared_ports_apart(apart.guests, apart.ports);
    if (apart = rated(basis, std::move(apart)); apart.slowdown < cuts.slowdown * kWorthMoreWorkers) {
      return apart;
    }
  }
  return cuts;
}

TreeChoice tree_for(const Cuts& cuts, const scenario::Scenario& scenario) {
  return choose_clock_tree(cuts.guests, cuts.lookahead, scenario.window, !cuts.copiers.empty());
}

Cuts with_copies_of_shared_ports(const PlanBasis& basis) {
  Cuts cuts{basis.guests, place_ports_for_copies(basis)};
  cuts.copiers = add_copiers(cuts.guests, cuts.ports);
  for (GuestPlacement::Share& share : cuts.guests.shares) {
    share.relay_load += basis.workload.of_ghosts();
  }
  const PlanBasis its{basis.scenario, basis.turns, basis.workload, cuts.guests};
  cuts.lookahead = find_lookaheads(its, cuts.ports);
  extend_to_copiers(cuts.lookahead, cuts.guests, cuts.copiers);
  // A copier runs ahead of its host's guests, so the short hops to those make nobody wait.
  Lookaheads waited_for = cuts.lookahead;
  std::ranges::for_each(cuts.copiers, [&](WorkerId copier) { waited_for.from[copier].clear(); });
  cuts.slowdown = forecast(its, cuts.ports, waited_for);
  return cuts;
}

// The way to a shared port needs the lookahead of a cut between workers if its senders are on one host, and that of a
// cut between hosts if not. Which it is shows only once the ports are placed.
Cuts cut_network(const PlanBasis& basis) {
  Cuts cuts = cut_network(basis, basis.guests.host_gap);
  const auto is_shared = [&](PortId port) { return cuts.ports[port].stage == Stage::kShared; };
  if (std::ranges::none_of(basis.turns.used_ports(), is_shared)) {
    return cuts;
  }
  if (basis.guests.worker_gap < basis.guests.host_gap) {
    if (Cuts other = cut_network(basis, basis.guests.worker_gap); other.slowdown < cuts.slowdown) {
      cuts = std::move(other);
    }
  }
  if (basis.guests.shares.front().has_far_peers) {
    const auto with_messages = [&](const Cuts& each) {
      return each.slowdown + tree_for(each, basis.scenario).slowdown;
    };
    if (Cuts copied = with_copies_of_shared_ports(basis); with_messages(copied) < with_messages(cuts) * kWorthCopies) {
      return copied;
    }
  }
  return cuts;
}

Plan summary_of(const Cuts& cuts) {
  Plan plan{.workers = cuts.guests.workers, .predicted_slowdown = cuts.slowdown, .fill = cuts.guests.fill};
  for (const PortPlace& port : cuts.ports) {
    if (port.worker != kNoWorker) {
      ++plan.workers[port.worker].ports;
    }
  }
  for (const WorkerId copier : cuts.copiers) {
    plan.workers[copier].ports = plan.workers[cuts.copiers.front()].ports;
  }
  for (WorkerId from = 0; from < plan.workers.size(); ++from) {
    const uint32_t host = plan.workers[from].host;
    const auto note = [&](WorkerId to, const Lookahead& lookahead) {
      Duration& least = plan.workers[to].host == host ? plan.lookahead_between_workers : plan.lookahead_between_hosts;
      least = from == to ? least : std::min(least, lookahead.least());
    };
    plan.neighbours[host];
    note(std::max(from, 1U) - 1, cuts.lookahead.of_news);  // A host's workers stand together.
    for (const auto& [to, lookahead] : cuts.lookahead.from[from]) {
      // A copier runs ahead of its host's guests, which wait only for the whole way through it.
      if (!std::ranges::binary_search(cuts.copiers, from)) {
        note(to, lookahead);
      }
      if (const uint32_t other = plan.workers[to].host; other != host) {
        plan.neighbours[host].insert(other);
        plan.neighbours[other].insert(host);
      }
    }
  }
  return plan;
}

// Hosts share promises only if all hear each other. Without those, no time is skipped while any packet is on its way,
// and near hosts go in step however little their guests do. But each promise is told to all, which costs busy hosts
// more than it saves if they are many, or if their steps are long.
void join_few_near_hosts(Plan& plan) {
  constexpr size_t kMostHosts = 16;
  constexpr Duration kLongStep = 200us;
  if (plan.neighbours.size() > kMostHosts || plan.lookahead_between_hosts >= kLongStep) {
    return;
  }
  for (auto& [host, neighbours] : plan.neighbours) {
    std::ranges::transform(plan.workers, std::inserter(neighbours, neighbours.end()), &WorkerSummary::host);
    neighbours.erase(host);
  }
}

}  // namespace

struct Planner::State {
  State(const scenario::Scenario& scenario, network::GuestOrder order, network::LinkStates link_states,
        const network::RouteTable& all_routes)
      : scenario(scenario),
        order(std::move(order)),
        link_states(std::move(link_states)),
        routes(all_routes),
        turns(scenario, this->order, this->link_states, all_routes),
        traffic(scenario, this->order, all_routes, turns) {}

  const scenario::Scenario& scenario;
  network::GuestOrder order;
  network::LinkStates link_states;
  network::PackedRoutes routes;
  TurnGraph turns;
  Traffic traffic;
};

Planner::Planner(const scenario::Scenario& scenario) {
  const network::GuestOrder order = network::order_guests(scenario);
  const network::LinkStates link_states(scenario);
  state_ = std::make_unique<State>(scenario, order, link_states, network::RouteTable(scenario, order, link_states));
  malloc_trim(0);  // The searches' threads leave hundreds of megabytes free in their own heaps.
}

Planner::~Planner() = default;

Plan Planner::sketch(const PlanRequest& request) const {
  const Workload workload(state_->traffic, state_->order.guests.size(), request.guest_load);
  GuestPlacement guests = std::move(place_guests(state_->scenario, state_->order, workload, request).front());
  return {.workers = std::move(guests.workers), .predicted_slowdown = guests.slowdown, .fill = guests.fill};
}

// The ports may not divide among the hosts as well as the guests did. Fewer hosts are then worth another look.
Plan Planner::plan(const PlanRequest& request) const {
  const auto& [scenario, order, link_states, routes, turns, traffic] = *state_;
  const Workload workload(traffic, order.guests.size(), request.guest_load);
  const std::vector<GuestPlacement> placements = place_guests(scenario, order, workload, request);
  const GuestPlacement* best = &placements.front();
  Cuts cuts = cut_network({scenario, turns, workload, *best});
  // Guests that are left where they are may share ports that neighbours would have to themselves.
  if (best->is_reseated) {
    if (Cuts afresh = cut_network({scenario, turns, workload, placements[1]});
        afresh.slowdown < cuts.slowdown * kWorthMovingAll) {
      cuts = std::move(afresh);
      best = &placements[1];
    }
  }
  size_t fewest_tried = best->shares.size();
  for (const GuestPlacement& other : placements) {
    const double to_beat = best->rating_at(cuts.slowdown);
    if (other.shares.size() * 2 <= fewest_tried && other.rating() < to_beat * kWorthTrying) {
      fewest_tried = other.shares.size();
      if (Cuts its = cut_network({scenario, turns, workload, other}); other.rating_at(its.slowdown) < to_beat) {
        cuts = std::move(its);
        best = &other;
      }
    }
  }
  Plan plan = summary_of(cuts);
  plan.tree = tree_for(cuts, scenario).tree;
  if (scenario.window == 0ns && plan.tree.least_lookahead == kForever) {
    join_few_near_hosts(plan);
  }
  plan.hop_seconds = traffic.hop_seconds();
  std::vector<Territory> territories = find_territories(scenario, order, cuts.ports, plan.workers.size());
  for (const WorkerId copier : cuts.copiers) {
    territories[copier] = territories[cuts.copiers.front()];
  }
  for (WorkerId id = 0; WorkerSummary & worker : plan.workers) {
    worker.territory = std::move(territories[id++]);
    for (const GuestId guest : request.guest_sizes.empty() ? std::vector<GuestId>{} : worker.guests) {
      worker.sizes.push_back(request.guest_sizes.at(guest));
    }
  }
  plan.details = encode(PlanLayout{order, link_states, routes, std::move(cuts.ports), std::move(cuts.lookahead),
                                   describe_copies(cuts.guests, order, cuts.copiers)});
  return plan;
}

}  // namespace simclock::engine

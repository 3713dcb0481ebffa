#include "engine/planner.h"

#include <malloc.h>

#include "base/serialize.h"
#include "engine/plan/cost_model.h"
#include "engine/plan/retiming.h"

namespace simclock::engine {
namespace {

struct Cuts {
  std::vector<PortPlace> ports;
  std::vector<std::vector<Lookahead>> lookahead;
  Duration between_workers = kForever;
  Duration between_hosts = kForever;

  [[nodiscard]] bool has_shared_ports() const {
    return std::ranges::any_of(
        ports, [](const PortPlace& port) { return port.shard != kNoShard && port.stage == Stage::kShared; });
  }

  [[nodiscard]] double cost(const PlanRequest& request) const {
    return cost::kSleepingRoundSeconds / in_seconds(between_workers) +
           cost::between_hosts(request.host_round_trip) / in_seconds(between_hosts);
  }
};

Cuts cut_network(const scenario::Scenario& scenario, const TurnGraph& turns, const GuestPlacement& guests,
                 Duration first_cut) {
  const auto& shards = guests.shards;
  Cuts cuts{.ports = place_ports(scenario, turns, guests, first_cut)};
  cuts.lookahead = find_lookaheads(scenario, turns, cuts.ports, shards.size());
  for (ShardId from = 0; from < shards.size(); ++from) {
    for (ShardId to = 0; to < shards.size(); ++to) {
      if (from != to) {
        Duration& least = shards[from].host == shards[to].host ? cuts.between_workers : cuts.between_hosts;
        least = std::min(least, cuts.lookahead[from][to].least());
      }
    }
  }
  return cuts;
}

}  // namespace

struct Planner::State {
  explicit State(const scenario::Scenario& scenario)
      : scenario(scenario),
        order(network::order_guests(scenario)),
        link_states(scenario),
        routes(scenario, order, link_states),
        turns(scenario, order, routes) {
    routes.close_gaps();
    malloc_trim(0);  // The searches' threads leave hundreds of megabytes free in their own heaps.
  }

  const scenario::Scenario& scenario;
  network::GuestOrder order;
  network::LinkStates link_states;
  network::RouteTable routes;
  TurnGraph turns;
};

Planner::Planner(const scenario::Scenario& scenario) : state_(std::make_unique<State>(scenario)) {}

Planner::~Planner() = default;

Plan Planner::sketch(const PlanRequest& request) const {
  GuestPlacement guests = place_guests(state_->scenario, state_->order, request);
  return {.shards = std::move(guests.shards), .predicted_slowdown = guests.slowdown};
}

Plan Planner::plan(const PlanRequest& request) const {
  const auto& [scenario, order, link_states, routes, turns] = *state_;
  const GuestPlacement guests = place_guests(scenario, order, request);

  // The way to a shared port needs the lookahead of a cut between workers if its senders are on one host, and that of a
  // cut between hosts if not. Which it is shows only once the ports are placed.
  Cuts cuts = cut_network(scenario, turns, guests, guests.host_gap);
  if (cuts.has_shared_ports() && guests.worker_gap < guests.host_gap) {
    Cuts other = cut_network(scenario, turns, guests, guests.worker_gap);
    if (other.cost(request) < cuts.cost(request)) {
      cuts = std::move(other);
    }
  }

  Plan plan{guests.shards, cuts.between_workers, cuts.between_hosts, guests.slowdown};
  for (const PortId port : turns.used_ports()) {
    ++plan.shards[cuts.ports[port].shard].ports;
  }
  plan.details = encode(Layout{order, link_states, routes, std::move(cuts.ports), std::move(cuts.lookahead)});
  return plan;
}

}  // namespace simclock::engine

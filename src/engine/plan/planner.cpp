#include "engine/planner.h"

#include "base/serialize.h"
#include "engine/plan/retiming.h"

namespace simclock::engine {

struct Planner::State {
  explicit State(const scenario::Scenario& scenario)
      : scenario(scenario),
        order(network::order_guests(scenario)),
        routes(scenario, order),
        turns(scenario, order, routes) {}

  const scenario::Scenario& scenario;
  network::GuestOrder order;
  network::Routes routes;
  TurnGraph turns;
};

Planner::Planner(const scenario::Scenario& scenario) : state_(std::make_unique<State>(scenario)) {}

Planner::~Planner() = default;

Plan Planner::sketch(const PlanRequest& request) const {
  GuestPlacement guests = place_guests(state_->scenario, state_->order, request);
  return {.shards = std::move(guests.shards), .predicted_slowdown = guests.slowdown};
}

Plan Planner::plan(const PlanRequest& request) const {
  const auto& [scenario, order, routes, turns] = *state_;
  const GuestPlacement guests = place_guests(scenario, order, request);
  Layout layout{.order = order, .routes = routes, .ports = place_ports(scenario, turns, guests)};
  layout.lookahead = find_lookaheads(scenario, turns, layout.ports, guests.shards.size());

  Plan plan{.shards = guests.shards, .predicted_slowdown = guests.slowdown, .details = encode(layout)};
  for (const PortId port : turns.used_ports()) {
    ++plan.shards[layout.ports[port].shard].ports;
  }
  for (ShardId from = 0; from < plan.shards.size(); ++from) {
    for (ShardId to = 0; to < plan.shards.size(); ++to) {
      if (from != to) {
        Duration& least = plan.shards[from].host == plan.shards[to].host ? plan.lookahead_between_workers
                                                                         : plan.lookahead_between_hosts;
        least = std::min(least, layout.lookahead[from][to].least());
      }
    }
  }
  return plan;
}

}  // namespace simclock::engine

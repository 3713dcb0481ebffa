#include "network/route_table.h"

#include <future>
#include <map>
#include <thread>
#include <utility>

#include "network/router_graph.h"

namespace simclock::network {
namespace {

using scenario::RouterId;
using Choices = std::vector<PortId>;

struct Stretch {
  Rank first;
  Choices ports;
};
using Stretches = std::vector<Stretch>;

void extend(Stretches& stretches, Rank first, const Choices& ports) {
  if (!stretches.empty() && stretches.back().first == first) {
    stretches.pop_back();
  }
  if (stretches.empty() ? !ports.empty() : stretches.back().ports != ports) {
    stretches.push_back({first, ports});
  }
}

// Finds every router's stretches for a run of destinations.
class RouteFinder {
 public:
  RouteFinder(const scenario::Scenario& scenario, const GuestOrder& order, const RouterGraph& graph)
      : scenario_(scenario),
        order_(order),
        graph_(graph),
        stretches_(graph.size()),
        visited_for_(graph.size(), kNone) {}

  std::vector<Stretches> find(Rank first, Rank end) && {
    for (Rank rank = first; rank < end; ++rank) {
      add_destination(rank);
    }
    for (const RouterId router : on_route_) {
      extend(stretches_[router], end, {});
    }
    return std::move(stretches_);
  }

 private:
  static constexpr Rank kNone = ~Rank{0};

  void add_destination(Rank rank) {
    const GuestId guest = order_.guests[rank];
    const RouterId last_router = scenario_.guests[guest].router;
    const Choices downlink = {PortNumbering(scenario_).downlink(guest)};
    if (!on_route_.empty() && on_route_.front() == last_router) {
      // The same routes as for the guest before, but for the last hop.
      extend(stretches_[last_router], rank, downlink);
      return;
    }
    const std::vector<RouterId> before = std::exchange(on_route_, {});
    visit(last_router, rank);
    extend(stretches_[last_router], rank, downlink);
    follow_routes_to(last_router, rank);
    for (const RouterId router : before) {
      if (visited_for_[router] != rank) {
        extend(stretches_[router], rank, {});
      }
    }
  }

  void follow_routes_to(RouterId last_router, Rank rank) {
    const RouterGraph::Origin origin{last_router, 0ns};
    const auto reach = graph_.reach_from({&origin, 1});
    for (const auto& source : scenario_.guests) {
      visit(source.router, rank);
    }
    Choices choices;
    for (size_t next = 1; next < on_route_.size(); ++next) {
      const RouterId router = on_route_[next];
      choices.clear();
      for (const auto& edge : graph_.edges(router)) {
        if (reach[edge.to].distance + edge.cost == reach[router].distance) {
          choices.push_back(edge.port);
          visit(edge.to, rank);
        }
      }
      extend(stretches_[router], rank, choices);
    }
  }

  void visit(RouterId router, Rank rank) {
    if (std::exchange(visited_for_[router], rank) != rank) {
      on_route_.push_back(router);
    }
  }

  const scenario::Scenario& scenario_;
  const GuestOrder& order_;
  const RouterGraph& graph_;
  std::vector<Stretches> stretches_;
  std::vector<Rank> visited_for_;
  std::vector<RouterId> on_route_;  // For the latest destination, its own router first.
};

// One search of the whole graph for each destination, shared among the cores.
std::vector<std::vector<Stretches>> find_in_parts(const scenario::Scenario& scenario, const GuestOrder& order,
                                                  const RouterGraph& graph) {
  constexpr size_t kRoutersWorthAThread = 100'000;
  const size_t destinations = order.guests.size();
  const size_t part_count = std::clamp<size_t>(destinations * graph.size() / kRoutersWorthAThread, 1,
                                               std::max(std::thread::hardware_concurrency(), 1U));
  std::vector<std::future<std::vector<Stretches>>> searches;
  for (size_t part = 0; part < part_count; ++part) {
    searches.push_back(std::async(part == 0 ? std::launch::deferred : std::launch::async, [&, part] {
      return RouteFinder(scenario, order, graph)
          .find(destinations * part / part_count, destinations * (part + 1) / part_count);
    }));
  }
  std::vector<std::vector<Stretches>> parts;
  parts.reserve(part_count);
  for (auto& search : searches) {
    parts.push_back(search.get());
  }
  return parts;
}

}  // namespace

RouteTable::RouteTable(const scenario::Scenario& scenario, const GuestOrder& order,
                       const std::vector<Duration>& latencies) {
  const RouterGraph graph(scenario.network, latencies);
  const auto parts = find_in_parts(scenario, order, graph);
  first_entry_.push_back(0);
  for (RouterId router = 0; router < graph.size(); ++router) {
    Stretches whole;
    for (const auto& part : parts) {
      for (const Stretch& stretch : part[router]) {
        extend(whole, stretch.first, stretch.ports);
      }
    }
    std::map<Choices, uint32_t> stored;
    for (const Stretch& stretch : whole) {
      const auto [where, is_new] = stored.try_emplace(stretch.ports, ports_.size());
      if (is_new) {
        ports_.insert(ports_.end(), stretch.ports.begin(), stretch.ports.end());
      }
      entries_.push_back({stretch.first, where->second, static_cast<uint32_t>(stretch.ports.size())});
    }
    first_entry_.push_back(entries_.size());
  }
}

}  // namespace simclock::network

#include "network/guest_order.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <list>
#include <tuple>

#include "network/router_graph.h"

namespace simclock::network {
namespace {

struct Join {
  Duration distance;
  GuestId a;
  GuestId b;
};

// Pairs of guests whose nearest routers touch. They include a minimum spanning tree of the guests (Mehlhorn, 1988).
std::vector<Join> neighbouring_guests(const scenario::Scenario& scenario) {
  std::vector<Duration> latencies;
  std::ranges::transform(scenario.network.links, std::back_inserter(latencies),
                         [&](const scenario::Link& link) { return scenario.network.specs[link.spec].latency; });
  for (const auto& change : scenario.network.changes) {
    latencies[change.link] = std::min(latencies[change.link], scenario.network.specs[change.spec].latency);
  }
  const RouterGraph graph(scenario.network.routers.size(), scenario.network.links, latencies);
  std::vector<RouterGraph::Origin> origins;
  for (const auto& guest : scenario.guests) {
    origins.push_back({guest.router, guest.access.latency});
  }
  const auto reach = graph.reach_from(origins);

  std::vector<Join> joins;
  for (GuestId guest = 0; guest < origins.size(); ++guest) {
    const auto& here = reach[origins[guest].router];
    joins.push_back({origins[guest].head_start + here.distance, here.origin, guest});
    joins.push_back({kForever, 0, guest});
  }
  for (scenario::RouterId router = 0; router < graph.size(); ++router) {
    for (const auto& edge : graph.edges(router)) {
      if (reach[router].origin < reach[edge.to].origin) {
        joins.push_back({reach[router].distance + edge.cost + reach[edge.to].distance, reach[router].origin,
                         reach[edge.to].origin});
      }
    }
  }
  return joins;
}

}  // namespace

GuestOrder order_guests(const scenario::Scenario& scenario) {
  const size_t count = scenario.guests.size();
  const auto place = [&](GuestId guest) { return std::pair{scenario.guests[guest].router, guest}; };
  std::vector<Join> joins = neighbouring_guests(scenario);
  // Equal joins go in router order, so that a ring or a row of pods comes out as it was written.
  std::ranges::sort(joins, {}, [&](const Join& join) {
    return std::tuple{join.distance, std::max(place(join.a), place(join.b)), std::min(place(join.a), place(join.b))};
  });

  boost::disjoint_sets_with_storage<> clusters(count);
  std::vector<std::list<GuestId>> rows(count);
  std::vector<Duration> gap_before(count, kForever);
  for (GuestId guest = 0; guest < count; ++guest) {
    rows[guest] = {guest};
  }
  for (const Join& join : joins) {
    size_t left = clusters.find_set(join.a);
    size_t right = clusters.find_set(join.b);
    if (left == right) {
      continue;
    }
    if (place(rows[right].front()) < place(rows[left].front())) {
      std::swap(left, right);
    }
    gap_before[rows[right].front()] = join.distance;
    rows[left].splice(rows[left].end(), rows[right]);
    clusters.link(left, right);
    rows[clusters.find_set(left)].swap(rows[left]);
  }

  GuestOrder order{.ranks = std::vector<Rank>(count)};
  for (const auto& row : rows) {
    for (const GuestId guest : row) {
      order.ranks[guest] = order.guests.size();
      order.guests.push_back(guest);
      order.gap_before.push_back(gap_before[guest]);
    }
  }
  return order;
}

}  // namespace simclock::network

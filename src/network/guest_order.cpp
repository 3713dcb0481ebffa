#include "network/guest_order.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <list>
#include <numeric>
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
  const scenario::Cards cards(scenario);
  for (scenario::CardId card = 0; card < cards.count(); ++card) {
    origins.push_back({cards.router_of(card), cards.downlink(card).latency});
  }
  const auto reach = graph.reach_from(origins);

  std::vector<Join> joins;
  for (scenario::CardId card = 0; card < origins.size(); ++card) {
    const auto& here = reach[origins[card].router];
    joins.push_back({origins[card].head_start + here.distance, cards.guest_of(here.origin), cards.guest_of(card)});
    joins.push_back({kForever, 0, cards.guest_of(card)});
  }
  for (scenario::RouterId router = 0; router < graph.size(); ++router) {
    for (const auto& edge : graph.edges(router)) {
      if (reach[router].origin < reach[edge.to].origin) {
        joins.push_back({reach[router].distance + edge.cost + reach[edge.to].distance,
                         cards.guest_of(reach[router].origin), cards.guest_of(reach[edge.to].origin)});
      }
    }
  }
  return joins;
}

void rank_further_cards(const scenario::Cards& cards, GuestOrder& order) {
  order.further_cards.resize(cards.count() - order.guests.size());
  std::iota(order.further_cards.begin(), order.further_cards.end(), order.guests.size());
  std::ranges::stable_sort(order.further_cards, {}, [&](scenario::CardId card) { return cards.router_of(card); });
  order.ranks.resize(cards.count());
  for (const scenario::CardId card : order.further_cards) {
    order.ranks[card] = order.guests.size() + order.ranks_of_owners.size();
    order.ranks_of_owners.push_back(order.ranks[cards.guest_of(card)]);
  }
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
  rank_further_cards(scenario::Cards(scenario), order);
  return order;
}

}  // namespace simclock::network

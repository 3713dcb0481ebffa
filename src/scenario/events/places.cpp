#include "scenario/events/places.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "scenario/document/budget.h"
#include "scenario/limits.h"

namespace simclock::scenario {
namespace {

void add_named_routers(const Field& field, const Topology& topology, std::set<RouterId>& routers) {
  for (const Field& item : field.items()) {
    item.as([&](const std::string& name) {
      const std::vector<RouterId> named = topology.routers_named(name);
      Budget::spend(named.size() * sizeof(RouterId));
      routers.insert(named.begin(), named.end());
    });
  }
}

}  // namespace

Places read_places(const Field& field, const Topology& topology, Random& random,
                   const std::function<bool(RouterId)>& may_draw, std::string_view what) {
  std::set<RouterId> routers;
  std::set<RouterId> drawn_from;
  for (const Field& item : field.items()) {
    if (!item.is_map()) {
      add_named_routers(item, topology, routers);
      continue;
    }
    if (const auto outcome = item.find("drawn")) {
      item.allow_keys({"drawn", "from"});
      add_named_routers(*outcome, topology, routers);
      add_named_routers(item.require("from"), topology, drawn_from);
      continue;
    }
    item.allow_keys({"any", "count", "drawn", "from"});
    if (const auto misplaced = item.find("from")) {
      misplaced->fail("'from' goes with 'drawn'");
    }
    std::set<RouterId> named;
    add_named_routers(item.require("any"), topology, named);
    std::erase_if(named, [&](RouterId router) { return !may_draw(router); });
    drawn_from.insert(named.begin(), named.end());
    std::vector<RouterId> pool;
    std::ranges::set_difference(named, routers, std::back_inserter(pool));
    const auto count = static_cast<size_t>(item.integer_or("count", 1, 0, kMaxRouters));
    if (count > pool.size()) {
      item.fail(fmt::format("cannot draw {} from {} {}", count, pool.size(), what));
    }
    for (size_t i = 0; i < count; ++i) {
      std::swap(pool[i], pool[i + random.below(pool.size() - i)]);
      routers.insert(pool[i]);
    }
  }
  return {{routers.begin(), routers.end()}, {drawn_from.begin(), drawn_from.end()}};
}

Places draw_any_router(const Topology& topology, Random& random) {
  std::vector<RouterId> all(topology.network().routers.size());
  std::iota(all.begin(), all.end(), 0);
  return {{all[random.below(all.size())]}, all};
}

}  // namespace simclock::scenario

#include "scenario/network/generated_fabrics.h"

#include <fmt/format.h>

namespace simclock::scenario {
namespace {

std::vector<RouterId> add_tier(Topology& topology, const std::string& prefix, int64_t first, int64_t count) {
  std::vector<RouterId> tier;
  for (int64_t number = first; number < first + count; ++number) {
    tier.push_back(topology.add_router(prefix + std::to_string(number)));
  }
  return tier;
}

void join_all(Topology& topology, std::span<const RouterId> lower, std::span<const RouterId> upper, uint32_t spec) {
  for (const RouterId below : lower) {
    for (const RouterId above : upper) {
      topology.add_link(below, above, spec);
    }
  }
}

}  // namespace

void add_fat_tree(Topology& topology, const std::string& name, int64_t k, const LinkSpec& link) {
  if (k % 2 != 0) {
    throw InputError(fmt::format("a fat tree's k must be even, and {} is not", k));
  }
  const int64_t half = k / 2;
  topology.expect_growth(5 * half * half, k * k * half);
  Fabric fabric{.spec = topology.add_spec(link)};
  std::vector<RouterId> aggregation;
  // A pod's routers are numbered together, so that whatever cuts the network in order keeps pods whole.
  for (int64_t pod = 0; pod < k; ++pod) {
    const auto edge = add_tier(topology, name + ".edge", pod * half, half);
    const auto above = add_tier(topology, name + ".agg", pod * half, half);
    join_all(topology, edge, above, fabric.spec);
    fabric.edge.insert(fabric.edge.end(), edge.begin(), edge.end());
    aggregation.insert(aggregation.end(), above.begin(), above.end());
  }
  fabric.top = add_tier(topology, name + ".core", 0, half * half);
  for (size_t i = 0; i < aggregation.size(); ++i) {
    join_all(topology, {&aggregation[i], 1}, std::span(fabric.top).subspan(i % half * half, half), fabric.spec);
  }
  topology.add_fabric(name, std::move(fabric));
}

void add_leaf_spine(Topology& topology, const std::string& name, int64_t leaves, int64_t spines, const LinkSpec& link) {
  topology.expect_growth(leaves + spines, leaves * spines);
  Fabric fabric{.edge = add_tier(topology, name + ".leaf", 0, leaves),
                .top = add_tier(topology, name + ".spine", 0, spines),
                .spec = topology.add_spec(link)};
  join_all(topology, fabric.edge, fabric.top, fabric.spec);
  topology.add_fabric(name, std::move(fabric));
}

}  // namespace simclock::scenario

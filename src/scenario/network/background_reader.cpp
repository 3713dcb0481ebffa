#include "scenario/network/background_reader.h"

#include <fmt/format.h>

#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/dijkstra_shortest_paths_no_color_map.hpp>
#include <boost/range/iterator_range.hpp>
#include <map>

#include "scenario/limits.h"
#include "scenario/network/network_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// So that packets are some nanoseconds apart.
constexpr uint64_t kMostBitsPerSecond = 1'000'000'000'000;

struct Hop {
  int64_t cost;
  uint32_t port;
};
using Graph = boost::compressed_sparse_row_graph<boost::directedS, boost::no_property, Hop, boost::no_property,
                                                 uint32_t, uint32_t>;

Graph graph_of(const Network& network) {
  std::vector<std::pair<RouterId, RouterId>> ends;
  std::vector<Hop> hops;
  for (LinkId id = 0; id < network.links.size(); ++id) {
    const Link& link = network.links[id];
    if (const LinkSpec& spec = network.specs[link.spec]; !spec.down) {
      const int64_t cost = std::max<int64_t>(spec.route_cost().count(), 1);
      ends.insert(ends.end(), {{link.a, link.b}, {link.b, link.a}});
      hops.insert(hops.end(), {{cost, 2 * id}, {cost, 2 * id + 1}});
    }
  }
  return {boost::edges_are_unsorted_multi_pass, ends.begin(), ends.end(), hops.begin(),
          static_cast<uint32_t>(network.routers.size())};
}

// Each router divides what it gets among its equal ports, and a port passes on no more than its bandwidth.
void spread(const Graph& graph, RouterId from, RouterId to, BackgroundLoad load, Network& network) {
  std::vector<int64_t> distances(num_vertices(graph));
  boost::dijkstra_shortest_paths_no_color_map(graph, to,
                                              boost::weight_map(get(&Hop::cost, graph)).distance_map(distances.data()));
  if (from == to || distances[from] == std::numeric_limits<int64_t>::max()) {
    throw InputError(
        fmt::format("no link leads from '{}' to '{}' at the start", network.routers[from], network.routers[to]));
  }
  std::map<std::pair<int64_t, RouterId>, uint64_t> arriving{{{distances[from], from}, load.rate.bits_per_second}};
  while (!arriving.empty()) {
    const auto furthest = arriving.extract(std::prev(arriving.end()));
    const auto [distance, router] = furthest.key();
    std::vector<Graph::edge_descriptor> equal;
    for (const auto edge : boost::make_iterator_range(out_edges(router, graph))) {
      if (distances[target(edge, graph)] + graph[edge].cost == distance) {
        equal.push_back(edge);
      }
    }
    for (const auto edge : equal) {
      load.port = graph[edge].port;
      load.rate = {furthest.mapped() / equal.size()};
      network.background.push_back(load);
      const Bandwidth most = network.spec_towards(network.links[load.port / 2].spec, load.port).bandwidth;
      arriving[{distances[target(edge, graph)], target(edge, graph)}] +=
          std::min(load.rate.bits_per_second, most.bits_per_second);
    }
  }
  if (std::ssize(network.background) > kMaxEventTargets) {
    throw InputError(fmt::format("background traffic crosses more links than the limit of {}", kMaxEventTargets));
  }
}

void read_copy(const Field& entry, const Graph& graph, Topology& topology) {
  BackgroundLoad load{.rate = entry.require("rate").as(parse_bandwidth)};
  if (load.rate.bits_per_second > kMostBitsPerSecond) {
    entry.require("rate").fail("background traffic may be at most 1Tbps");
  }
  entry.read("start", load.from, parse_duration);
  entry.read("stop", load.until, parse_duration);
  if (load.until <= load.from) {
    entry.fail("it would stop before it starts");
  }
  const Field between = entry.require("between");
  const auto ends = read_link_ends(between);
  const bool one_way = entry.boolean_or("one_way", false);
  between.blame([&] {
    const RouterId a = topology.named_end(ends.first);
    const RouterId b = topology.named_end(ends.second);
    spread(graph, a, b, load, topology.network());
    if (!one_way) {
      spread(graph, b, a, load, topology.network());
    }
  });
}

}  // namespace

void read_background(const Field& entry, Topology& topology) {
  entry.allow_keys({"between", "rate", "one_way", "start", "stop", "count"});
  const Graph graph = graph_of(topology.network());
  for_each_copy(entry, entry.integer_or("count", 1, 0, kMaxEvents),
                [&](const Field& copy, int64_t /*index*/) { read_copy(copy, graph, topology); });
}

}  // namespace simclock::scenario

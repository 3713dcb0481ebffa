#include "scenario/shadow/graph_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/limits.h"
#include "scenario/network/imported_fabric.h"
#include "scenario/shadow/directed_paths.h"

namespace simclock::scenario {
namespace {

// Shadow's edges have no bandwidth and no queue.
LinkSpec unlimited_link(const LinkPatch& edge) {
  return {.bandwidth = {kMaxBitsPerSecond},
          .latency = edge.latency.value_or(Duration{}),
          .loss = edge.loss.value_or(0),
          .queue = {kMaxQueueBytes}};
}

// One of two links that lose as much together as `whole` does.
LinkSpec part_of(LinkSpec whole, Duration latency) {
  whole.latency = latency;
  whole.route_penalty /= 2;
  whole.loss = 1 - std::sqrt(1 - whole.loss);
  return whole;
}

// Penalties by which the quickest path wins, and of equally quick ones that which loses least, as in Shadow.
class PathRanking {
 public:
  explicit PathRanking(size_t nodes) : nodes_(static_cast<int64_t>(nodes)) {}

  // Every edge is noted before the first penalty is asked for.
  void note(const LinkSpec& edge) {
    grain_ns_ = std::gcd(grain_ns_, edge.latency.count());
    longest_ = std::max(longest_, edge.latency);
    heaviest_ = std::max(heaviest_, weight_of(edge));
  }

  // It is even, so that two halves add up to it.
  [[nodiscard]] Duration penalty(const LinkSpec& edge) const {
    // Scaling all costs changes no shortest path, and makes half of the shortest edge dearer than half a loop.
    constexpr int64_t kLeastScale = 4;
    if (heaviest_ == 0) {
      return kLeastScale * edge.latency;
    }
    // Paths' latencies differ by whole grains. Scaled up, one grain has room for the losses of any path.
    const int64_t scale = std::max(kLeastScale, kMaxDuration / longest_ / nodes_ / 2 * 2);
    const int64_t half_room = grain_ns_ * scale / nodes_ / 2;
    return scale * edge.latency + 2ns * std::llround(std::ceil(weight_of(edge) / heaviest_ * half_room));
  }

 private:
  // Weights add up along a path, where chances of getting through multiply.
  static double weight_of(const LinkSpec& edge) {
    constexpr double kOfTotalLoss = 20;
    return std::min(-std::log1p(-edge.loss), kOfTotalLoss);
  }

  int64_t nodes_;
  int64_t grain_ns_ = 0;
  Duration longest_ = 1ns;
  double heaviest_ = 0;
};

// A self-loop delays only hosts that share its node, which no one router can do. So each such host has a router of its
// own, joined to the others by the two halves of the loop and to the middle of each of the node's edges.
class GraphModel {
 public:
  GraphModel(const Graph& graph, const std::vector<size_t>& node_of_host, bool direct, Topology& topology)
      : graph_(graph), direct_(direct), topology_(topology), nodes_(graph.node_ids.size()), ranking_(nodes_.size()) {
    for (const size_t node : node_of_host) {
      ++nodes_[node].hosts;
    }
    for (size_t edge = 0; edge < graph.edges.size(); ++edge) {
      if (graph.edges[edge].source == graph.edges[edge].target) {
        nodes_[graph.edges[edge].source].loop = link_of(edge);
      }
    }
  }

  void build() {
    DirectedPaths paths(nodes_.size());
    for (size_t edge = 0; edge < graph_.edges.size(); ++edge) {
      if (const Graph::Edge& ends = graph_.edges[edge]; ends.directed) {
        const LinkSpec link = link_of(edge);
        paths.add_edge(ends.source, ends.target, {link.latency, link.loss});
      }
    }
    if (!paths.is_symmetric()) {
      return join_each_pair(paths);
    }
    std::vector<size_t> edges;
    std::ranges::transform(link_edges(graph_), std::back_inserter(edges), &EdgePair::forward);
    std::erase_if(edges, [&](size_t edge) {
      return direct_ && (nodes_[graph_.edges[edge].source].hosts == 0 || nodes_[graph_.edges[edge].target].hosts == 0);
    });
    for (size_t node = 0; node < nodes_.size(); ++node) {
      add_node(node, edges.empty());
    }
    std::ranges::for_each(edges, [&](size_t edge) { ranking_.note(link_of(edge)); });
    std::ranges::for_each(edges, [&](size_t edge) { add_edge(edge); });
  }

  Attachment attach_host(size_t node_number) {
    Node& node = nodes_[node_number];
    return {node.routers[node.attached++ % node.routers.size()], node.access};
  }

 private:
  struct Node {
    size_t hosts = 0;
    size_t attached = 0;
    std::optional<LinkSpec> loop;
    std::vector<RouterId> routers;
    LinkSpec access{.latency = {}};

    [[nodiscard]] Duration half_loop() const { return routers.size() > 1 && loop ? loop->latency / 2 : Duration{}; }
  };

  [[nodiscard]] LinkSpec link_of(size_t edge) const { return unlimited_link(read_edge(graph_, edge, settings_)); }

  void add_node(size_t number, bool has_no_edges) {
    Node& node = nodes_[number];
    const std::string name = "node" + graph_.node_ids[number];
    node.routers = {topology_.add_router(name)};
    if (node.hosts < 2) {
      return;
    }
    if (!node.loop) {
      throw InputError(
          fmt::format("node {} has several hosts, so it needs an edge to itself", graph_.node_ids[number]));
    }
    LinkSpec half = part_of(*node.loop, node.loop->latency / 2);
    if (has_no_edges) {
      node.access = {.latency = half.latency, .loss = half.loss};
      return;
    }
    const RouterId middle = std::exchange(node.routers, {}).front();
    for (size_t host = 0; host < node.hosts; ++host) {
      node.routers.push_back(topology_.add_router(fmt::format("{}.{}", name, host)));
    }
    // The loop costs routes nothing, so that it beats every way out along an edge and back, even a shorter one.
    half.route_penalty = -half.latency;
    join(node, middle, half, half);
  }

  // A link's route cost is the same both ways. So the paths are found here, and each becomes one direction of a link
  // whose cost rules out any detour.
  void join_each_pair(const DirectedPaths& paths) {
    std::vector<size_t> used;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].hosts > 0) {
        used.push_back(node);
      }
    }
    topology_.expect_growth(0, std::ssize(used) * (std::ssize(used) - 1) / 2);
    std::vector<std::vector<Passage>> between(used.size());
    for (size_t from = 0; from < used.size(); ++from) {
      add_node(used[from], used.size() == 1);
      const std::vector<std::optional<Passage>> best = paths.from(used[from], direct_);
      for (const size_t to : used) {
        if (!best[to] || best[to]->latency > kMaxLatency) {
          throw InputError(
              fmt::format("nodes {} and {} have hosts, and the directed graph has no {} from the first to the second",
                          graph_.node_ids[used[from]], graph_.node_ids[to],
                          direct_    ? "edge"
                          : best[to] ? "path of under an hour"
                                     : "path"));
        }
        between[from].push_back(*best[to]);
      }
    }
    const auto link = [&](size_t from, size_t to) {
      LinkSpec spec = unlimited_link({.latency = between[from][to].latency, .loss = between[from][to].loss});
      spec.route_penalty = kMaxLatency;
      return spec;
    };
    for (size_t from = 0, pair = 0; from < used.size(); ++from) {
      for (size_t to = from + 1; to < used.size(); ++to) {
        join_nodes(nodes_[used[from]], nodes_[used[to]], link(from, to), link(to, from), pair++);
      }
    }
  }

  void add_edge(size_t edge) {
    LinkSpec whole = link_of(edge);
    whole.route_penalty = direct_ ? kMaxLatency : ranking_.penalty(whole);
    join_nodes(nodes_[graph_.edges[edge].source], nodes_[graph_.edges[edge].target], whole, whole, edge);
  }

  void join_nodes(const Node& source, const Node& target, const LinkSpec& there, const LinkSpec& again, size_t number) {
    if (source.routers.size() == 1) {
      join(target, source.routers.front(), again, there);
    } else if (target.routers.size() == 1) {
      join(source, target.routers.front(), there, again);
    } else {
      const RouterId middle = topology_.add_router(fmt::format("edge{}", number));
      // Lookahead goes by the least latency of any way, so the middle keeps as far as it can from a long loop.
      const auto near = [&](const LinkSpec& whole) {
        return part_of(whole, std::clamp(whole.latency / 2 + (source.half_loop() - target.half_loop()) / 2, Duration{},
                                         whole.latency));
      };
      const auto far = [&](const LinkSpec& whole) { return part_of(whole, whole.latency - near(whole).latency); };
      join(source, middle, near(there), near(again));
      join(target, middle, far(again), far(there));
    }
  }

  void join(const Node& node, RouterId other, const LinkSpec& outward, const LinkSpec& inward) {
    const uint32_t spec = topology_.add_spec(outward, inward);
    for (const RouterId router : node.routers) {
      topology_.add_link(router, other, spec);
    }
  }

  const Graph& graph_;
  bool direct_;
  Topology& topology_;
  const ImportSettings settings_{.latency_unit = "s", .bandwidth_unit = "bps"};
  std::vector<Node> nodes_;
  PathRanking ranking_;
};

}  // namespace

std::vector<Attachment> model_shadow_graph(const Graph& graph, const std::vector<size_t>& node_of_host, bool direct,
                                           Topology& topology) {
  GraphModel model(graph, node_of_host, direct, topology);
  model.build();
  std::vector<Attachment> attachments;
  std::ranges::transform(node_of_host, std::back_inserter(attachments),
                         [&](size_t node) { return model.attach_host(node); });
  return attachments;
}

}  // namespace simclock::scenario

#include "scenario/shadow/graph_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/limits.h"
#include "scenario/network/imported_fabric.h"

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

  void build(std::vector<std::string>& warnings) {
    std::vector<size_t> edges = link_edges(graph_, settings_, warnings);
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
    join(node, middle, half);
  }

  void add_edge(size_t edge) {
    const Node& source = nodes_[graph_.edges[edge].source];
    const Node& target = nodes_[graph_.edges[edge].target];
    LinkSpec whole = link_of(edge);
    whole.route_penalty = direct_ ? kMaxLatency : ranking_.penalty(whole);
    if (source.routers.size() == 1 || target.routers.size() == 1) {
      const bool source_is_single = source.routers.size() == 1;
      join(source_is_single ? target : source, (source_is_single ? source : target).routers.front(), whole);
    } else {
      const RouterId middle = topology_.add_router(fmt::format("edge{}", edge));
      // Lookahead goes by the least latency of any way, so the middle keeps as far as it can from a long loop.
      const Duration near =
          std::clamp(whole.latency / 2 + (source.half_loop() - target.half_loop()) / 2, Duration{}, whole.latency);
      join(source, middle, part_of(whole, near));
      join(target, middle, part_of(whole, whole.latency - near));
    }
  }

  void join(const Node& node, RouterId other, const LinkSpec& link) {
    const uint32_t spec = topology_.add_spec(link);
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
                                           Topology& topology, std::vector<std::string>& warnings) {
  GraphModel model(graph, node_of_host, direct, topology);
  model.build(warnings);
  std::vector<Attachment> attachments;
  std::ranges::transform(node_of_host, std::back_inserter(attachments),
                         [&](size_t node) { return model.attach_host(node); });
  return attachments;
}

}  // namespace simclock::scenario

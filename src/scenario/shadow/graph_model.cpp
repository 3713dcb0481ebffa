#include "scenario/shadow/graph_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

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

// A self-loop delays only hosts that share its node, which no one router can do. So each such host has a router of its
// own, joined to the others by the two halves of the loop and to the middle of each of the node's edges.
class GraphModel {
 public:
  GraphModel(const Graph& graph, const std::vector<size_t>& node_of_host, bool direct, Topology& topology)
      : graph_(graph), direct_(direct), topology_(topology), nodes_(graph.node_ids.size()) {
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

  [[nodiscard]] LinkSpec link_of(size_t edge) const {
    LinkSpec link = unlimited_link(read_edge(graph_, edge, settings_));
    // Scaling all costs changes no shortest path, and makes half of the shortest edge dearer than half a loop.
    link.route_penalty = direct_ ? kMaxLatency : 4 * link.latency;
    return link;
  }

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
    const LinkSpec whole = link_of(edge);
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

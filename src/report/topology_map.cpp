#include "report/topology_map.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/circle_layout.hpp>
#include <boost/graph/connected_components.hpp>
#include <boost/graph/kamada_kawai_spring_layout.hpp>
#include <boost/graph/topology.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "network/port_id.h"
#include "report/router_groups.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using GroupPair = std::pair<uint32_t, uint32_t>;
using Plane = boost::square_topology<>;

constexpr size_t kGuestsNamed = 4;

struct Node {
  size_t routers = 0;
  std::vector<GuestId> guests;
  PortTotals inside;  // Its own links, and its guests' access links.
};

struct Edge {
  size_t paths = 0;
  Duration latency = kForever;
  PortTotals load;
};

// Distances on the page follow hop counts, which opens rings and stars out better than latencies would.
std::vector<Plane::point_type> lay_out(size_t nodes, const std::map<GroupPair, Edge>& edges) {
  constexpr double kLengthBetweenIslands = 2;
  constexpr size_t kMovesPerNode = 400;
  boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS, boost::no_property,
                        boost::property<boost::edge_weight_t, double>>
      graph(nodes);
  for (const auto& [ends, edge] : edges) {
    add_edge(ends.first, ends.second, 1.0, graph);
  }
  std::vector<size_t> islands(nodes);
  connected_components(graph, islands.data());
  for (size_t node = 0, joined = 1; node < nodes; ++node) {
    if (islands[node] == joined) {
      add_edge(0, node, kLengthBetweenIslands, graph);
      ++joined;
    }
  }
  std::vector<Plane::point_type> places(nodes);
  circle_graph_layout(graph, places.data(), 1.0);
  if (nodes > 2) {
    // The library's own test of convergence can fail to end, so moves are counted as well.
    const auto done = [moves = size_t{0}, nodes](double force, size_t, const auto&, bool whole_graph) mutable {
      return ++moves > kMovesPerNode * nodes || !(force > 1e-5) || (!whole_graph && moves % 8 == 0);
    };
    kamada_kawai_spring_layout(graph, places.data(), get(boost::edge_weight, graph), Plane(), boost::side_length(2.0),
                               done);
  }
  return places;
}

// Both directions. Packets cross each link of a span in turn, so they are counted at the first alone.
PortTotals load_on(const Span& span, const std::vector<PortTotals>& ports) {
  PortTotals load;
  for (const scenario::LinkId link : span.links) {
    for (PortTotals port : {ports[size_t{2} * link], ports[size_t{2} * link + 1]}) {
      if (link != span.links.front()) {
        port.packets = port.bytes = 0;
      }
      load.add(port);
    }
  }
  return load;
}

Json to_json(const PortTotals& load) {
  return {
      {"bytes", load.bytes}, {"drops", load.drops}, {"peak_queue", load.peak_queue_bytes}, {"peak_use", load.peak_use}};
}

std::vector<Node> gather_nodes(const scenario::Scenario& scenario, const RouterGroups& groups,
                               const std::vector<PortTotals>& ports) {
  std::vector<Node> nodes(groups.names.size());
  for (const uint32_t group : groups.group_of) {
    if (group != RouterGroups::kInsideSpan) {
      ++nodes[group].routers;
    }
  }
  const network::PortNumbering numbering(scenario);
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    Node& node = nodes[groups.group_of[scenario.guests[guest].router]];
    node.guests.push_back(guest);
    node.inside.add(ports[numbering.uplink(guest)]);
    node.inside.add(ports[numbering.downlink(guest)]);
  }
  return nodes;
}

}  // namespace

Json topology_map(const scenario::Scenario& scenario, const std::vector<PortTotals>& ports) {
  const scenario::Network& network = scenario.network;
  const RouterGroups groups = group_routers(scenario);
  std::vector<Node> nodes = gather_nodes(scenario, groups, ports);
  std::map<GroupPair, Edge> edges;
  for (const Span& span : groups.spans) {
    const GroupPair ends = std::minmax(groups.group_of[span.a], groups.group_of[span.b]);
    if (ends.first == ends.second) {
      nodes[ends.first].inside.add(load_on(span, ports));
      continue;
    }
    Duration latency{};
    for (const scenario::LinkId link : span.links) {
      latency += network.specs[network.links[link].spec].latency;
    }
    Edge& edge = edges[ends];
    ++edge.paths;
    edge.latency = std::min(edge.latency, latency);
    edge.load.add(load_on(span, ports));
  }

  const auto places = lay_out(nodes.size(), edges);
  Json json{{"kind", groups.kind},
            {"routers", network.routers.size()},
            {"links", network.links.size()},
            {"nodes", Json::array()},
            {"edges", Json::array()}};
  for (size_t at = 0; at < nodes.size(); ++at) {
    const Node& node = nodes[at];
    json["nodes"].push_back({{"name", groups.names[at]},
                             {"x", places[at][0]},
                             {"y", places[at][1]},
                             {"routers", node.routers},
                             {"guests", node.guests.size()},
                             {"first_guests", std::span(node.guests).first(std::min(node.guests.size(), kGuestsNamed))},
                             {"load", to_json(node.inside)}});
  }
  for (const auto& [ends, edge] : edges) {
    json["edges"].push_back({{"a", ends.first},
                             {"b", ends.second},
                             {"paths", edge.paths},
                             {"latency", in_seconds(edge.latency)},
                             {"load", to_json(edge.load)}});
  }
  return json;
}

}  // namespace simclock::report

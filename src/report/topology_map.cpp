#include "report/topology_map.h"

#include <map>
#include <nlohmann/json.hpp>

#include "network/port_id.h"
#include "report/map_layout.h"
#include "report/router_groups.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using GroupPair = std::pair<uint32_t, uint32_t>;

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

  std::vector<std::vector<uint32_t>> neighbours(nodes.size());
  for (const auto& [ends, edge] : edges) {
    neighbours[ends.first].push_back(ends.second);
    neighbours[ends.second].push_back(ends.first);
  }
  const std::vector<Place> places = lay_out(neighbours);
  Json json{{"kind", groups.kind},
            {"routers", network.routers.size()},
            {"links", network.links.size()},
            {"nodes", Json::array()},
            {"edges", Json::array()}};
  for (size_t at = 0; at < nodes.size(); ++at) {
    const Node& node = nodes[at];
    json["nodes"].push_back({{"name", groups.names[at]},
                             {"x", places[at].real()},
                             {"y", places[at].imag()},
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

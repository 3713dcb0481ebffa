#include "scenario/network/imported_fabric.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <charconv>
#include <cmath>
#include <numbers>

#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr double kEarthRadiusKm = 6371;
// Light in fibre covers 200,000 km a second.
constexpr double kFibreNanosecondsPerKm = 5000;

std::optional<double> number_in(std::string_view text) {
  text.remove_prefix(text.starts_with('+') ? 1 : 0);
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() && std::isfinite(number) ? std::optional(number) : std::nullopt;
}

struct Position {
  double latitude = 0;  // In degrees.
  double longitude = 0;
};

std::optional<Position> position_of(const Graph& graph, size_t node) {
  const auto latitude = number_in(graph.node_attributes.get(node, {"latitude", "lat"}));
  const auto longitude = number_in(graph.node_attributes.get(node, {"longitude", "lon", "long", "lng"}));
  if (!latitude || !longitude) {
    return std::nullopt;
  }
  return Position{*latitude, *longitude};
}

// One such node shows that the graph's coordinates are those of a drawing, although others may pass for degrees.
std::optional<size_t> node_off_the_globe(const Graph& graph) {
  for (size_t node = 0; node < graph.node_ids.size(); ++node) {
    const Position position = position_of(graph, node).value_or(Position{});
    // Some maps count longitude from 0 to 360.
    if (std::abs(position.latitude) > 90 || std::abs(position.longitude) > 360) {
      return node;
    }
  }
  return std::nullopt;
}

// Along the great circle, by the haversine formula.
double kilometres_between(Position a, Position b) {
  const auto radians = [](double degrees) { return degrees / 180 * std::numbers::pi; };
  const auto haversine = [&](double from, double to) {
    return std::pow(std::sin((radians(to) - radians(from)) / 2), 2);
  };
  const double chord = haversine(a.latitude, b.latitude) + std::cos(radians(a.latitude)) *
                                                               std::cos(radians(b.latitude)) *
                                                               haversine(a.longitude, b.longitude);
  return 2 * kEarthRadiusKm * std::asin(std::sqrt(std::clamp(chord, 0.0, 1.0)));
}

std::string describe_edge(const Graph& graph, size_t edge) {
  return fmt::format("the edge between nodes {} and {}", graph.node_ids[graph.edges[edge].source],
                     graph.node_ids[graph.edges[edge].target]);
}

Duration fibre_latency(double kilometres) { return Duration{std::llround(kilometres * kFibreNanosecondsPerKm)}; }

// From the length that the edge gives, or else from where its ends are.
std::optional<Duration> latency_by_distance(const Graph& graph, size_t edge, std::optional<size_t> off_the_globe) {
  constexpr double kMostKilometres = kMaxLatency.count() / kFibreNanosecondsPerKm;
  if (const auto written = graph.edge_attributes.get(edge, {"dist", "dist_km", "distance_km", "length_km"});
      !written.empty()) {
    const auto kilometres =
        number_in(boost::trim_copy(written.substr(0, written.size() - (written.ends_with("km") ? 2 : 0))));
    if (!kilometres || *kilometres < 0 || *kilometres > kMostKilometres) {
      throw InputError(
          fmt::format("{}: '{}' is not a length in km, such as 120.5", describe_edge(graph, edge), written));
    }
    return fibre_latency(*kilometres);
  }
  const auto source = position_of(graph, graph.edges[edge].source);
  const auto target = position_of(graph, graph.edges[edge].target);
  if (!source || !target) {
    return std::nullopt;
  }
  if (off_the_globe) {
    const Position position = position_of(graph, *off_the_globe).value_or(Position{});
    throw InputError(fmt::format(
        "node {} has latitude {} and longitude {}, which is no place on Earth, so coordinates cannot give the length "
        "of "
        "{}; give it a `dist` in km or a `latency`, or give the fabric a key such as link: {{latency: 1ms}}",
        graph.node_ids[*off_the_globe], position.latitude, position.longitude, describe_edge(graph, edge)));
  }
  return fibre_latency(kilometres_between(*source, *target));
}

// What the Internet Topology Zoo says of an edge.
std::optional<Bandwidth> raw_link_speed(const Graph& graph, size_t edge) {
  const auto speed = number_in(graph.edge_attributes.get(edge, {"linkspeedraw"}));
  return speed && *speed >= 1 && *speed <= kMaxBitsPerSecond ? std::optional(Bandwidth{static_cast<uint64_t>(*speed)})
                                                             : std::nullopt;
}

std::string with_unit(std::string_view value, const std::string& unit, std::string_view example) {
  const auto bare = number_in(value);
  if (bare && *bare != 0 && unit.empty()) {
    throw InputError(fmt::format("{} has no unit; give the fabric a key such as units: {{{}}}", value, example));
  }
  return bare ? std::string(value) + unit : std::string(value);
}

// A node goes by its label if no other has it, and always by its id unless that is some label.
std::vector<RouterId> add_nodes(Topology& topology, const std::string& prefix, const Graph& graph) {
  std::map<std::string_view, std::vector<size_t>> labelled;
  const auto label_of = [&](size_t node) { return graph.node_attributes.get(node, {"label", "name"}); };
  for (size_t node = 0; node < graph.node_ids.size(); ++node) {
    labelled[label_of(node)].push_back(node);
  }
  const auto name_by_id = [&](size_t node) {
    const auto clash = labelled.find(graph.node_ids[node]);
    return prefix + (clash != labelled.end() && clash->second != std::vector{node} ? "id-" : "") + graph.node_ids[node];
  };
  std::vector<RouterId> routers;
  for (size_t node = 0; node < graph.node_ids.size(); ++node) {
    const std::string_view label = label_of(node);
    const bool unique = !label.empty() && labelled[label].size() == 1;
    routers.push_back(topology.add_router(unique ? prefix + std::string(label) : name_by_id(node)));
    topology.add_alias(name_by_id(node), routers.back());
  }
  for (const auto& [label, nodes] : labelled) {
    if (nodes.size() > 1 && !label.empty()) {
      std::vector<std::string> choices;
      std::ranges::transform(nodes, std::back_inserter(choices), name_by_id);
      topology.add_ambiguous_name(prefix + std::string(label), fmt::to_string(fmt::join(choices, ", ")));
    }
  }
  return routers;
}

void keep_given(std::set<std::string_view>& keys, const LinkPatch& patch) {
  std::erase_if(keys, [&](std::string_view key) {
    return (key == "latency" && !patch.latency) || (key == "bandwidth" && !patch.bandwidth) ||
           (key == "jitter" && !patch.jitter) || (key == "loss" && !patch.loss);
  });
}

// Routes take every link both ways. That is harmless only where the graph has no other way back, as when an editor has
// made each line of a drawing an arrow.
void admit_one_way_edges(const Graph& graph, std::vector<EdgePair> links, std::vector<std::string>& warnings) {
  std::erase_if(links, [&](EdgePair link) { return link.forward != link.back || !graph.edges[link.forward].directed; });
  if (links.empty()) {
    return;
  }
  boost::adjacency_list<> ways(graph.node_ids.size());
  for (const auto [source, target, directed] : graph.edges) {
    boost::add_edge(source, target, ways);
    if (!directed) {
      boost::add_edge(target, source, ways);
    }
  }
  std::vector<size_t> component(graph.node_ids.size());
  boost::strong_components(ways, component.data());
  for (const EdgePair link : links) {
    if (component[graph.edges[link.forward].source] == component[graph.edges[link.forward].target]) {
      throw InputError(fmt::format(
          "{} is one way, and a fabric's links carry packets both ways; add its reverse, or make the graph undirected",
          describe_edge(graph, link.forward)));
    }
  }
  warnings.push_back(fmt::format(
      "a graph's links carry packets in both directions, even where a directed edge has no reverse ({} edges)",
      links.size()));
}

}  // namespace

LinkPatch read_edge(const Graph& graph, size_t edge, const ImportSettings& settings) try {
  LinkPatch patch;
  const GraphAttributes& attributes = graph.edge_attributes;
  if (const auto value = attributes.get(edge, {"latency"}); !value.empty()) {
    patch.latency = parse_latency(with_unit(value, settings.latency_unit, "latency: ms"));
  }
  if (const auto value = attributes.get(edge, {"jitter"}); !value.empty()) {
    patch.jitter = parse_latency(with_unit(value, settings.latency_unit, "latency: ms"));
  }
  if (const auto value = attributes.get(edge, {"bandwidth"}); !value.empty()) {
    patch.bandwidth = parse_bandwidth(with_unit(value, settings.bandwidth_unit, "bandwidth: Mbps"));
  }
  if (const auto value = attributes.get(edge, {"loss", "packet_loss", "packetloss"}); !value.empty()) {
    patch.loss = parse_probability(value);
  }
  return patch;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", describe_edge(graph, edge), error.what()));
}

std::vector<EdgePair> link_edges(const Graph& graph) {
  std::vector<EdgePair> links;
  std::multimap<std::pair<uint32_t, uint32_t>, size_t> awaiting_reverse;
  for (size_t edge = 0; edge < graph.edges.size(); ++edge) {
    const auto [source, target, directed] = graph.edges[edge];
    if (const auto link = awaiting_reverse.lower_bound({target, source});
        directed && awaiting_reverse.contains({target, source})) {
      links[link->second].back = edge;
      awaiting_reverse.erase(link);
    } else if (source != target) {
      if (directed) {
        awaiting_reverse.emplace(std::pair(source, target), links.size());
      }
      links.push_back({edge, edge});
    }
  }
  return links;
}

ImportReport add_imported_fabric(Topology& topology, const std::string& name, const Graph& graph,
                                 const ImportSettings& settings) {
  topology.expect_growth(std::ssize(graph.node_ids), std::ssize(graph.edges));
  const std::vector<RouterId> routers = add_nodes(topology, name + ".", graph);
  ImportReport report{.before_fabrics = {"latency", "bandwidth", "jitter", "loss"}};
  report.before_defaults = report.before_fabrics;
  const std::vector<EdgePair> edges = link_edges(graph);
  admit_one_way_edges(graph, edges, report.warnings);
  const std::optional<size_t> off_the_globe = node_off_the_globe(graph);
  const auto settings_of = [&](size_t edge) {
    const LinkPatch own = read_edge(graph, edge, settings);
    keep_given(report.before_fabrics, own);
    LinkPatch known = settings.link.overridden_by(own);
    known.latency = known.latency ? known.latency : latency_by_distance(graph, edge, off_the_globe);
    known.bandwidth = known.bandwidth ? known.bandwidth : raw_link_speed(graph, edge);
    keep_given(report.before_defaults, known);
    return known;
  };
  size_t without_latency = 0;
  size_t uneven = 0;
  for (const EdgePair link : edges) {
    const LinkPatch forward = settings_of(link.forward);
    const LinkPatch back = link.back == link.forward ? forward : settings_of(link.back);
    uneven += forward.latency == back.latency ? 0 : 1;
    without_latency += forward.latency && back.latency ? 0 : 1;
    topology.add_link(routers[graph.edges[link.forward].source], routers[graph.edges[link.forward].target],
                      topology.add_spec(settings.defaults.overridden_by(forward).applied_to({}),
                                        settings.defaults.overridden_by(back).applied_to({})));
  }
  topology.add_fabric(name, {.edge = routers});
  if (uneven > 0) {
    report.warnings.push_back(
        fmt::format("routes go by the mean latency of an edge and its reverse, which differ in {} pairs", uneven));
  }
  if (without_latency > 0 && !settings.defaults.latency) {
    report.warnings.push_back(
        fmt::format("{} of {} edges have neither a latency, a dist nor coordinates at both ends, and take {}; "
                    "network.link.latency sets that",
                    without_latency, edges.size(), format_duration(LinkSpec{}.latency)));
  }
  return report;
}

}  // namespace simclock::scenario

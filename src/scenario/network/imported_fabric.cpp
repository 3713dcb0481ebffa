#include "scenario/network/imported_fabric.h"

#include <fmt/format.h>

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
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() && std::isfinite(number) ? std::optional(number) : std::nullopt;
}

struct Position {
  double latitude = 0;  // In radians.
  double longitude = 0;
};

std::optional<Position> position_of(const Graph& graph, size_t node) {
  const auto latitude = number_in(graph.node_attributes.get(node, {"latitude", "lat"}));
  const auto longitude = number_in(graph.node_attributes.get(node, {"longitude", "lon", "long", "lng"}));
  if (!latitude || !longitude) {
    return std::nullopt;
  }
  return Position{*latitude / 180 * std::numbers::pi, *longitude / 180 * std::numbers::pi};
}

// Along the great circle, by the haversine formula.
Duration fibre_latency(Position a, Position b) {
  const auto haversine = [](double angle) { return std::pow(std::sin(angle / 2), 2); };
  const double chord = haversine(b.latitude - a.latitude) +
                       std::cos(a.latitude) * std::cos(b.latitude) * haversine(b.longitude - a.longitude);
  const double kilometres = 2 * kEarthRadiusKm * std::asin(std::sqrt(std::clamp(chord, 0.0, 1.0)));
  return Duration{std::llround(kilometres * kFibreNanosecondsPerKm)};
}

// What the Internet Topology Zoo's attributes suggest.
LinkPatch inferred_for_edge(const Graph& graph, size_t edge) {
  LinkPatch patch;
  const auto source = position_of(graph, graph.edges[edge].source);
  const auto target = position_of(graph, graph.edges[edge].target);
  if (source && target) {
    patch.latency = fibre_latency(*source, *target);
  }
  const auto speed = number_in(graph.edge_attributes.get(edge, {"linkspeedraw"}));
  if (speed && *speed >= 1 && *speed <= kMaxBitsPerSecond) {
    patch.bandwidth = Bandwidth{static_cast<uint64_t>(*speed)};
  }
  return patch;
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
  throw InputError(fmt::format("the edge between nodes {} and {}: {}", graph.node_ids[graph.edges[edge].source],
                               graph.node_ids[graph.edges[edge].target], error.what()));
}

std::vector<size_t> link_edges(const Graph& graph, const ImportSettings& settings, std::vector<std::string>& warnings) {
  std::vector<size_t> kept;
  std::multimap<std::pair<uint32_t, uint32_t>, size_t> awaiting_reverse;
  size_t unequal = 0;
  for (size_t edge = 0; edge < graph.edges.size(); ++edge) {
    const auto [source, target] = graph.edges[edge];
    if (const auto forward = awaiting_reverse.find({target, source}); forward != awaiting_reverse.end()) {
      unequal += read_edge(graph, forward->second, settings) == read_edge(graph, edge, settings) ? 0 : 1;
      awaiting_reverse.erase(forward);
    } else if (source != target) {
      kept.push_back(edge);
      if (graph.directed) {
        awaiting_reverse.emplace(std::pair(source, target), edge);
      }
    }
  }
  if (unequal > 0) {
    warnings.push_back(
        fmt::format("links are the same in both directions, so where an edge and its reverse differ "
                    "({} pairs) the first one is used",
                    unequal));
  }
  return kept;
}

std::vector<std::string> add_imported_fabric(Topology& topology, const std::string& name, const Graph& graph,
                                             const ImportSettings& settings) {
  topology.expect_growth(std::ssize(graph.node_ids), std::ssize(graph.edges));
  const std::vector<RouterId> routers = add_nodes(topology, name + ".", graph);
  std::vector<std::string> warnings;
  const std::vector<size_t> edges = link_edges(graph, settings, warnings);
  size_t without_latency = 0;
  for (const size_t edge : edges) {
    const LinkPatch known =
        inferred_for_edge(graph, edge).overridden_by(settings.link).overridden_by(read_edge(graph, edge, settings));
    without_latency += known.latency ? 0 : 1;
    const uint32_t spec = topology.add_spec(settings.defaults.overridden_by(known).applied_to({}));
    topology.add_link(routers[graph.edges[edge].source], routers[graph.edges[edge].target], spec);
  }
  topology.add_fabric(name, {.edge = routers});
  if (without_latency > 0 && !settings.defaults.latency) {
    warnings.push_back(
        fmt::format("{} of {} edges have neither a latency nor coordinates at both ends, and take {}; "
                    "network.link.latency sets that",
                    without_latency, edges.size(), format_duration(LinkSpec{}.latency)));
  }
  return warnings;
}

}  // namespace simclock::scenario

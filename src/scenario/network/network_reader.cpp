#include "scenario/network/network_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "scenario/document/input_file.h"
#include "scenario/limits.h"
#include "scenario/network/generated_fabrics.h"
#include "scenario/network/imported_fabric.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// Of the parent's `link`.
template <class IsOverridden>
void mark_overridden_settings(const Field& parent, IsOverridden is_overridden) {
  if (const auto link = parent.find("link")) {
    for (const Field& setting : parent.entries_of("link")) {
      setting.node().is_overridden = is_overridden(setting.key());
    }
    link->node().inherit_overriding();
  }
}

Duration parse_receive_delay(std::string_view text) {
  const Duration delay = parse_duration(text);
  if (delay > 1ms) {
    throw InputError(fmt::format("{} is more than the limit of 1ms; to slow a link, set its `latency`", text));
  }
  return delay;
}

class NetworkReader {
 public:
  NetworkReader(const std::filesystem::path& scenario_file, const LinkPatch& defaults, Topology& topology,
                std::vector<std::string>& warnings)
      : scenario_file_(scenario_file), defaults_(defaults), topology_(topology), warnings_(warnings) {}

  // A name, or a map such as {hub: {count: 8}}.
  void read_routers(const Field& item) {
    if (!item.is_map()) {
      item.as([&](const std::string& name) { topology_.add_router(name); });
      return;
    }
    for (const Field& entry : item.entries()) {
      entry.allow_keys({"count"});
      const int64_t count = entry.integer_or("count", 1, 0, kMaxRouters);
      for (int64_t index = 0; index < count; ++index) {
        entry.blame([&] { topology_.add_router(name_of_copy(entry, index)); });
      }
    }
  }

  void read_fabrics(const Field& entry) {
    entry.allow_keys({"count", "fat_tree", "leaf_spine", "file", "units", "link"});
    for_each_copy(entry, entry.integer_or("count", 1, 0, kMaxRouters),
                  [&](const Field& fabric, int64_t index) { read_fabric(fabric, name_of_copy(entry, index)); });
  }

  void read_links(const Field& item) {
    for_each_copy(item, item.integer_or("count", 1, 0, kMaxRouters),
                  [&](const Field& link, int64_t /*index*/) { read_link(link); });
  }

  // Guests' links take the queue and its threshold too, so those always serve.
  void mark_overridden_defaults(const Field& network) {
    mark_overridden_settings(network, [&](const std::string& key) {
      const auto link_has_own = [&](const Field& link) { return link.find(key).has_value(); };
      const auto fabric_has_own = [&](const Field& fabric) {
        const auto link = fabric.find("link");
        return (link && link_has_own(*link)) || given_by_graphs_[&fabric.node()].contains(key);
      };
      return key != "queue" && key != "ecn" && std::ranges::all_of(network.items_of("links"), link_has_own) &&
             std::ranges::all_of(network.entries_of("fabrics"), fabric_has_own);
    });
  }

 private:
  void read_fabric(const Field& fabric, const std::string& name) {
    const Field shape = fabric.require_one_of({"fat_tree", "leaf_spine", "file"});
    const LinkPatch own = read_link_patch_of(fabric, "link");
    const LinkSpec link = defaults_.overridden_by(own).applied_to({});
    if (shape.key() == "file") {
      import_fabric(fabric, shape, name, {.defaults = defaults_, .link = own});
    } else if (const auto units = fabric.find("units")) {
      units->fail("only a fabric that comes from a file has units");
    } else if (shape.key() == "fat_tree") {
      const int64_t k = shape.integer(2, kMaxRouters);
      shape.blame([&] { add_fat_tree(topology_, name, k, link); });
    } else {
      shape.allow_keys({"leaves", "spines"});
      const int64_t leaves = shape.require("leaves").integer(1, kMaxRouters);
      const int64_t spines = shape.require("spines").integer(1, kMaxRouters);
      shape.blame([&] { add_leaf_spine(topology_, name, leaves, spines, link); });
    }
  }

  void import_fabric(const Field& fabric, const Field& file, const std::string& name, ImportSettings settings) {
    if (const auto units = fabric.find("units")) {
      units->allow_keys({"latency", "bandwidth"});
      units->read("latency", settings.latency_unit, std::identity{});
      units->read("bandwidth", settings.bandwidth_unit, std::identity{});
    }
    const std::string written = file.text();
    const std::string text = file.blame([&] { return read_input_file(path_beside(scenario_file_, written)); });
    try {
      const ImportReport report = add_imported_fabric(topology_, name, parse_graph(text), settings);
      for (const std::string& warning : report.warnings) {
        warnings_.push_back(file.located(warning));
      }
      // A study may vary the graph, and a setting that only its other graphs lack is no slip.
      if (file.is_fixed()) {
        mark_overridden_settings(fabric, [&](const std::string& key) { return report.before_fabrics.contains(key); });
        given_by_graphs_[&fabric.node()] = report.before_defaults;
      }
    } catch (const InputError& error) {
      file.fail(fmt::format("{}: {}", written, error.what()));
    }
  }

  void read_link(const Field& link) {
    constexpr int64_t kMostParallelPaths = 1000;
    const LinkPatch forward = LinkPatch{.latency = LinkSpec{}.latency}.overridden_by(defaults_).overridden_by(
        read_link_patch(link, {"between", "count", "paths", "via", "down", "reverse"}));
    const LinkPatch back = forward.overridden_by(read_link_patch_of(link, "reverse"));
    const Field between = link.require("between");
    const auto ends = read_link_ends(between);
    const int64_t paths = link.integer_or("paths", 1, 1, kMostParallelPaths);
    const int64_t via = link.integer_or("via", 0, 0, kMaxRouters);
    between.blame([&] {
      const RouterId a = topology_.link_end(ends.first);
      const RouterId b = topology_.link_end(ends.second);
      topology_.expect_growth(paths * via, paths * (via + 1));
      for (int64_t path = 0; path < paths; ++path) {
        topology_.add_path(a, b, via, forward, back);
      }
    });
  }

  const std::filesystem::path& scenario_file_;
  const LinkPatch& defaults_;
  Topology& topology_;
  std::vector<std::string>& warnings_;
  std::map<const DocumentNode*, std::set<std::string_view>> given_by_graphs_;  // By fabric.
};

}  // namespace

std::pair<std::string, std::string> read_link_ends(const Field& ends) {
  const std::vector<Field> names = ends.items();
  if (names.size() != 2) {
    ends.fail("a link has two ends, such as [a, b]");
  }
  return {names[0].text(), names[1].text()};
}

LinkPatch read_network(const Field& network, const std::filesystem::path& scenario_file, Topology& topology,
                       std::vector<std::string>& warnings) {
  network.allow_keys(
      {"link", "routers", "fabrics", "links", "reconverge", "background", "mtu", "receive_delay", "long_paths"});
  topology.network().long_paths = network.boolean_or("long_paths", false);
  topology.network().mtu = network.integer_or("mtu", kEthernetMtu, kLeastMtu, kLargestMtu);
  network.read("receive_delay", topology.network().receive_delay, parse_receive_delay);
  network.read("reconverge", topology.network().reconverge, parse_duration);
  const LinkPatch defaults = read_link_patch_of(network, "link");
  NetworkReader reader(scenario_file, defaults, topology, warnings);
  for (const Field& item : network.items_of("routers")) {
    reader.read_routers(item);
  }
  for (const Field& entry : network.entries_of("fabrics")) {
    reader.read_fabrics(entry);
  }
  for (const Field& item : network.items_of("links")) {
    reader.read_links(item);
  }
  reader.mark_overridden_defaults(network);
  if (topology.network().links.empty() && (defaults.loss.value_or(0) > 0 || defaults.jitter.value_or(0s) > 0s)) {
    warnings.push_back(network.require("link").located(
        "its loss and jitter are for links between routers, and there are none; a guest's own link is its `access`"));
  }
  return defaults;
}

}  // namespace simclock::scenario

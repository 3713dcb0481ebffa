#include "scenario/native_reader.h"

#include <fmt/format.h>

#include <array>
#include <ctime>

#include "base/folders.h"
#include "scenario/check_reader.h"
#include "scenario/document/input_file.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/events/event_reader.h"
#include "scenario/guests/container_reader.h"
#include "scenario/guests/guest_reader.h"
#include "scenario/metric_reader.h"
#include "scenario/network/background_reader.h"
#include "scenario/network/network_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr auto kKeys = std::to_array<std::string_view>({"duration", "seed", "fault_seed", "window", "trace", "epoch",
                                                        "rewrite_calls", "end_early", "folder", "vars", "network",
                                                        "guests", "events", "metrics", "checks"});

// An extra key is allowed if it is plainly there to hold what aliases refer to.
void check_top_level_keys(const Field& root) {
  for (const Field& entry : root.entries()) {
    const bool holds_anchors = entry.key().starts_with("x-") || entry.is_anchored();
    if (std::ranges::find(kKeys, entry.key()) == kKeys.end() && !holds_anchors && entry.key() != "$schema") {
      entry.fail(unknown_name("key", entry.key(), kKeys));
    }
  }
}

void define_variables(const Field& root, Scope& scope) {
  constexpr auto kBuiltIn = std::to_array<std::string_view>({"index", "count", "name", "ip", "seed"});
  for (const Field& variable : root.entries_of("vars")) {
    if (std::ranges::find(kBuiltIn, variable.key()) != kBuiltIn.end()) {
      variable.fail("this name already has a meaning in {{...}}");
    }
    if (!(variable.is_map() || variable.is_list()) || !variable.is_anchored()) {
      scope.define(variable.key(), variable.is_spelt_null() ? "" : variable.text());
    }
  }
}

int64_t parse_epoch(const std::string& text) {
  constexpr int kFirstYear = 1970;
  constexpr int kLastYear = 2200;
  for (const char* format :
       {"%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%d %H:%M:%S%z", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%d %H:%M:%S", "%Y-%m-%d"}) {
    std::tm fields{};
    const char* end = strptime(text.c_str(), format, &fields);
    const std::tm written = fields;
    const int64_t seconds = timegm(&fields) - written.tm_gmtoff;
    const int year = written.tm_year + 1900;
    if (end != nullptr && *end == '\0' && fields.tm_mday == written.tm_mday && seconds >= 0 && year <= kLastYear) {
      return seconds;
    }
  }
  throw InputError(
      fmt::format("'{}' is not a date from {} to {}, such as 2030-01-01T00:00:00Z", text, kFirstYear, kLastYear));
}

void read_settings(const Field& root, const Overrides& overrides, Scenario& scenario) {
  if (!overrides.duration || root.find("duration")) {
    scenario.duration = root.require("duration").as(parse_run_length);
  }
  root.read("window", scenario.window, parse_window);
  root.read("epoch", scenario.epoch_seconds, parse_epoch);
  scenario.rewrite_calls = root.boolean_or("rewrite_calls", true);
  scenario.ends_early = root.boolean_or("end_early", true);
  // Tools that know only YAML 1.1 rewrite `off` as `false`.
  if (const auto trace = root.find("trace")) {
    scenario.trace =
        trace->text() == "false"
            ? TraceLevel::kOff
            : trace->choice<TraceLevel>(
                  {{"headers", TraceLevel::kHeaders}, {"full", TraceLevel::kFull}, {"off", TraceLevel::kOff}});
  }
}

// A file beside which its relative paths are to be found.
std::filesystem::path place_of(const Field& root, const std::filesystem::path& file) {
  const auto folder = root.find("folder");
  if (!folder) {
    return file;
  }
  const std::filesystem::path place = path_beside(file, folder->text());
  if (std::error_code absent; !std::filesystem::is_directory(place, absent)) {
    folder->fail(fmt::format("{} is not a folder", place.string()));
  }
  return place / file.filename();
}

// Empty if a flag or a path has bytes that YAML cannot hold.
std::string write_as_drawn(const Field& root, const std::filesystem::path& file, const Scenario& scenario,
                           const std::string& events) try {
  DocumentNode all = map_of_nodes("", {literal_node("folder", without_dots(path_beside(file, "."))),
                                       literal_node("duration", format_exactly(scenario.duration)),
                                       literal_node("seed", std::to_string(scenario.seed)),
                                       literal_node("fault_seed", std::to_string(scenario.fault_seed))});
  if (scenario.window > 0ns) {
    all.children.push_back(literal_node("window", format_exactly(scenario.window)));
  }
  for (const std::string_view key : kKeys) {
    if (const DocumentNode* entry = root.node().find(key);
        entry != nullptr && all.find(key) == nullptr && key != "window" && key != "events") {
      all.children.push_back(*entry);
    }
  }
  if (DocumentNode* variables = all.find("vars")) {
    std::erase_if(variables->children,
                  [](const DocumentNode& each) { return each.kind > DocumentNode::Kind::kScalar; });
  }
  return write_scenario(all) + events;
} catch (const InputError&) {
  return "";
}

}  // namespace

Scenario read_native_scenario(const Document& document, const std::filesystem::path& own_file,
                              const Overrides& overrides) {
  Scenario scenario;
  Scope scope;
  const Field root = document.root(&scope);
  check_top_level_keys(root);
  define_variables(root, scope);
  root.read("seed", scenario.seed, parse_seed);
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scope.define("seed", std::to_string(scenario.seed));
  const std::filesystem::path file = place_of(root, own_file);
  const Field guests = root.require("guests");
  define_group_counts(guests, scope);
  read_settings(root, overrides, scenario);

  Topology topology(scenario.network);
  const auto network = root.find("network");
  const LinkPatch link_defaults = network ? read_network(*network, file, topology, scenario.warnings) : LinkPatch{};
  if (scenario.network.routers.empty()) {
    topology.add_router("switch");
  }

  Bundle bundle(file, scenario.bundle);
  GuestList guest_list(scenario.guests);
  ProfileFiles profiles(file, scenario.profiles);
  Programs programs(bundle);
  CueReader cues(scenario, guest_list);
  read_guests(guests, topology, link_defaults, bundle, profiles, scenario.seed, scenario.epoch_seconds, programs, cues,
              guest_list);
  guest_list.check_connected(topology);
  topology.network().container_networks = number_container_networks(scenario.guests);
  if (overrides.hosts) {
    guest_list.check_hosts(*overrides.hosts);
  }
  scenario.fault_seed = scenario.seed;
  root.read("fault_seed", scenario.fault_seed, parse_seed);
  RenewalReader renewals(guests, bundle, programs, scenario.guests);
  const auto events =
      read_events(root.items_of("events"), scenario.fault_seed, guest_list, topology, cues, renewals, scenario);
  if (const auto background = network ? network->find("background") : std::nullopt) {
    read_background(*background, topology);
  }
  scenario.metrics = read_metrics(root.entries_of("metrics"), guest_list);
  read_checks(root.entries_of("checks"), file, guest_list, scenario);
  scenario.duration = overrides.duration.value_or(scenario.duration);
  scenario.window = overrides.window.value_or(scenario.window);
  scenario.as_drawn = events ? write_as_drawn(root, file, scenario, *events) : "";
  return scenario;
}

}  // namespace simclock::scenario

#include "report/events.h"

#include <fmt/format.h>

#include <array>
#include <map>
#include <nlohmann/json.hpp>

#include "report/time_axis.h"
#include "scenario/units.h"

namespace simclock::report {
namespace {

using records::SavedRun;
using Events = std::multimap<Instant, std::string>;

std::string list_of(const SavedRun& run, const std::vector<GuestId>& guests) {
  constexpr size_t kMostNamed = 4;
  std::vector<std::string_view> names;
  for (size_t at = 0; at < std::min(guests.size(), kMostNamed); ++at) {
    names.emplace_back(guests[at] < run.guest_count() ? std::string_view(run.name_of(guests[at])) : "?");
  }
  return fmt::format("{}{}", fmt::join(names, ", "),
                     guests.size() > kMostNamed ? fmt::format(" and {} more", guests.size() - kMostNamed) : "");
}

void add_guest_events(const SavedRun& run, Events& events) {
  static constexpr std::array kVerbs = {"Killed", "Started", "Paused", "Resumed"};
  std::map<std::pair<Instant, scenario::GuestEvent::Kind>, std::vector<GuestId>> together;
  for (GuestId guest = 0; guest < run.guest_count(); ++guest) {
    for (const auto& event : run.scenario.guests[guest].events) {
      together[{event.at, event.kind}].push_back(guest);
    }
  }
  for (const auto& [event, guests] : together) {
    events.emplace(event.first,
                   fmt::format("{} {}", kVerbs.at(static_cast<size_t>(event.second)), list_of(run, guests)));
  }
}

void add_partitions(const SavedRun& run, Events& events) {
  for (const auto& partition : run.scenario.network.partitions) {
    std::vector<std::string> sides;
    for (const auto& side : partition.sides) {
      sides.push_back(list_of(run, side));
    }
    const std::string what = fmt::format("{}", fmt::join(sides, " | "));
    events.emplace(partition.from, (partition.one_way ? "One-way partition: " : "Partition: ") + what);
    events.emplace(partition.until, "Partition healed: " + what);
  }
}

void add_link_changes(const scenario::Network& network, Events& events) {
  for (const auto& change : network.changes) {
    const scenario::Link& link = network.links[change.link];
    const scenario::LinkSpec& spec = network.specs[change.spec];
    const std::string state = spec.down ? "down"
                                        : fmt::format("now {:g} Mbit/s, {}, {:g}% loss",
                                                      static_cast<double>(spec.bandwidth.bits_per_second) / 1e6,
                                                      scenario::format_duration(spec.latency), spec.loss * 100);
    events.emplace(change.at,
                   fmt::format("Link {} to {} is {}", network.routers[link.a], network.routers[link.b], state));
  }
}

}  // namespace

nlohmann::json event_list(const SavedRun& run) {
  Events events;
  add_guest_events(run, events);
  add_partitions(run, events);
  add_link_changes(run.scenario.network, events);
  auto list = nlohmann::json::array();
  for (const auto& [at, text] : events) {
    if (at < run.manifest.limit()) {
      list.push_back({{"at", in_seconds(at)}, {"text", text}});
    }
  }
  return list;
}

}  // namespace simclock::report

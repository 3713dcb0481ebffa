#include "records/analysis/past_events.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <map>

#include "events/output_watcher.h"
#include "events/timeline.h"
#include "network/partitions.h"
#include "records/store/run_description.h"
#include "scenario/units.h"

namespace simclock::records {
namespace {

using scenario::GuestEvent;
using scenario::Scenario;
using Kind = GuestEvent::Kind;

class SightingCollector final : public RecordVisitor {
 public:
  explicit SightingCollector(const Scenario& scenario)
      : sightings(scenario.picks.size()), watcher_(scenario), so_far_(scenario.guests.size()) {}

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace && watcher_.watches(guest)) {
      watcher_.read(
          guest, output.at, output.stream == guest::OutputStream::kStderr, output.text, so_far_[guest],
          [&](scenario::PickId pick, events::LineSighting seen) { sightings[pick] = std::max(sightings[pick], seen); });
    }
  }

  std::vector<events::LineSighting> sightings;

 private:
  events::OutputWatcher watcher_;
  std::vector<events::WatchedOutput> so_far_;
};

std::string list_of(const Scenario& scenario, const std::vector<GuestId>& guests) {
  constexpr size_t kMostNamed = 4;
  std::vector<std::string_view> names;
  for (size_t at = 0; at < std::min(guests.size(), kMostNamed); ++at) {
    names.emplace_back(scenario.guests[guests[at]].name);
  }
  return fmt::format("{}{}", fmt::join(names, ", "),
                     guests.size() > kMostNamed ? fmt::format(" and {} more", guests.size() - kMostNamed) : "");
}

std::string describe(const Scenario& scenario, Kind kind, uint32_t value, const std::string& guests) {
  static constexpr std::array kVerbs = {"Killed", "Started", "Paused", "Resumed"};
  if (kind == Kind::kSignal) {
    const char* name = sigabbrev_np(static_cast<int>(value));
    return name != nullptr ? fmt::format("Sent SIG{} to {}", name, guests)
                           : fmt::format("Sent signal {} to {}", value, guests);
  }
  if (kind == Kind::kSet || kind == Kind::kUnset) {
    return fmt::format("{} {} on {}", kind == Kind::kSet ? "Set" : "Undid", scenario.changes[value].text, guests);
  }
  return fmt::format("{} {}", kVerbs.at(static_cast<size_t>(kind)), guests);
}

void add_guest_events(const Scenario& scenario, const events::Picks& picks, Instant until,
                      std::vector<PastEvent>& past) {
  std::map<std::tuple<Instant, Kind, uint32_t>, std::vector<GuestId>> together;
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    for (const GuestEvent& event : events::events_that_happen(scenario, guest, picks, until)) {
      together[{event.at, event.kind, event.value}].push_back(guest);
    }
  }
  for (const auto& [event, guests] : together) {
    const auto [at, kind, value] = event;
    past.push_back({at, kGuestEventNames.at(static_cast<size_t>(kind)), guests,
                    describe(scenario, kind, value, list_of(scenario, guests))});
  }
}

void add_partitions(const Scenario& scenario, const events::Picks& picks, std::vector<PastEvent>& past) {
  const network::Partitions partitions(scenario, picks);
  for (const auto& partition : scenario.network.partitions) {
    std::vector<std::vector<GuestId>> sides(partition.sides.size());
    for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
      if (const auto side = partitions.side_of(guest, partition)) {
        sides[*side].push_back(guest);
      }
    }
    std::vector<GuestId> all;
    std::vector<std::string> lists;
    for (const auto& side : sides) {
      all.insert(all.end(), side.begin(), side.end());
      lists.push_back(list_of(scenario, side));
    }
    const std::string what = fmt::format("{}", fmt::join(lists, " | "));
    past.push_back(
        {partition.from, "partition", all, (partition.one_way ? "One-way partition: " : "Partition: ") + what});
    past.push_back({partition.until, "heal", all, "Partition healed: " + what});
  }
}

void add_link_changes(const scenario::Network& network, std::vector<PastEvent>& past) {
  for (const auto& change : network.changes) {
    const scenario::Link& link = network.links[change.link];
    const auto describe_direction = [&](uint32_t port) {
      const scenario::LinkSpec& spec = network.spec_towards(change.spec, port);
      return spec.down ? "down"
                       : fmt::format("now {:g} Mbit/s, {}, {:g}% loss",
                                     static_cast<double>(spec.bandwidth.bits_per_second) / 1e6,
                                     scenario::format_duration(spec.latency), spec.loss * 100);
    };
    const std::string state =
        describe_direction(0) + (network.directions.contains(change.spec) ? "; back, " + describe_direction(1) : "");
    past.push_back({change.at,
                    "link",
                    {},
                    fmt::format("Link {} to {} is {}", network.routers[link.a], network.routers[link.b], state)});
  }
}

void add_empty_picks(const Scenario& scenario, const events::Picks& picks, std::vector<PastEvent>& past) {
  for (scenario::PickId pick = 0; pick < scenario.picks.size(); ++pick) {
    if (!picks.guest_of(pick)) {
      const scenario::Watch& watch = scenario.watches[scenario.picks[pick].watch];
      past.push_back(
          {scenario.picks[pick].at,
           "nobody",
           {},
           fmt::format("Picked nobody: none of {} had printed '{}'", list_of(scenario, watch.among), watch.pattern)});
    }
  }
}

}  // namespace

events::Picks picks_of(const SavedRun& run) {
  SightingCollector collector(run.scenario);
  if (!run.scenario.picks.empty()) {
    TapeDeck deck = run.open_tapes({.outputs = true});
    for (int64_t interval = next_interval(deck); interval < run.manifest.end_interval();
         interval = next_interval(deck)) {
      for (TapeReader* tape : deck.tapes()) {
        tape->read(0, interval + 1, collector);
      }
    }
  }
  events::Picks picks(run.scenario,
                      [sightings = std::move(collector.sightings)](scenario::PickId pick) { return sightings[pick]; });
  for (scenario::PickId pick = 0; pick < run.scenario.picks.size(); ++pick) {
    std::ignore = picks.guest_of(pick);
  }
  return picks;
}

std::vector<PastEvent> past_events(const Scenario& scenario, const events::Picks& picks, Instant until) {
  std::vector<PastEvent> past;
  add_guest_events(scenario, picks, until, past);
  add_partitions(scenario, picks, past);
  add_link_changes(scenario.network, past);
  add_empty_picks(scenario, picks, past);
  std::erase_if(past, [&](const PastEvent& event) { return event.at >= until; });
  std::ranges::stable_sort(past, {}, &PastEvent::at);
  return past;
}

}  // namespace simclock::records

#include "records/analysis/past_events.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <map>
#include <set>

#include "events/timeline.h"
#include "network/cued_links.h"
#include "network/partitions.h"
#include "records/store/run_description.h"
#include "scenario/name_list.h"
#include "scenario/units.h"

namespace simclock::records {
namespace {

using scenario::GuestEvent;
using scenario::Scenario;
using Kind = GuestEvent::Kind;

// The words before and after the names of the guests that it hit.
std::pair<std::string, std::string> describe(const Scenario& scenario, GuestId guest, const GuestEvent& event) {
  static constexpr std::array kVerbs = {"Killed", "Started", "Paused", "Resumed"};
  switch (event.kind) {
    case Kind::kSignal:
      if (const char* name = sigabbrev_np(static_cast<int>(event.value))) {
        return {fmt::format("Sent SIG{} to", name), ""};
      }
      return {fmt::format("Sent signal {} to", event.value), ""};
    case Kind::kSet:
    case Kind::kUnset:
      return {fmt::format("{} {} on", event.kind == Kind::kSet ? "Set" : "Undid", scenario.changes[event.value].text),
              ""};
    case Kind::kCrash:
      return {"Crashed", ""};
    case Kind::kExec:
      return {fmt::format("Ran `{}` on", fmt::join(scenario.guests[guest].processes[event.value].arguments, " ")), ""};
    case Kind::kRelease:
      return {"Let", " start, after waiting for " + scenario.cues[event.cued.cue].text};
    case Kind::kCorrupt:
      return {fmt::format("Corrupted {} on", scenario.corruptions[event.value].files), ""};
    case Kind::kRenew:
      return {"Gave", " " + scenario.guests[guest].renewals[event.value].text};
    case Kind::kMove:
      return {"Gave", " the address " + Ipv4Address{event.value}.text()};
    default:
      return {kVerbs.at(static_cast<size_t>(event.kind)), ""};
  }
}

// The instants at which a guest is left with its power on, and with its programs kept down by a crash.
std::set<std::pair<GuestId, Instant>> find_held_guests(const std::vector<PastOutcome>& outcomes) {
  std::set<std::pair<GuestId, Instant>> held;
  std::map<GuestId, scenario::Holds> holds;
  for (const auto& [guest, event, outcome] : outcomes) {
    if (event.is_outage() || event.kind == Kind::kCrash || event.kind == Kind::kRecover) {
      holds[guest].apply(event);
      holds[guest].is_kept_down() ? void(held.emplace(guest, event.at)) : void(held.erase({guest, event.at}));
    }
  }
  return held;
}

void add_guest_events(const Scenario& scenario, const std::vector<PastOutcome>& outcomes, bool is_by_kind_alone,
                      Wording wording, std::vector<PastEvent>& past) {
  // The events of one instant come by kind, with ends first. A guest that met them otherwise begins another round.
  using Order = std::tuple<Instant, size_t, size_t, uint32_t, std::pair<std::string, std::string>>;
  std::array kinds = {Kind::kMove, Kind::kStart,   Kind::kResume, Kind::kUnset, Kind::kRelease,
                      Kind::kKill, Kind::kPause,   Kind::kSignal, Kind::kSet,   Kind::kCrash,
                      Kind::kExec, Kind::kCorrupt, Kind::kRenew};
  if (is_by_kind_alone) {
    std::ranges::sort(kinds);
  }
  std::map<Order, std::vector<GuestId>> together;
  std::map<GuestId, Order> last;
  const auto held = find_held_guests(outcomes);
  for (const PastOutcome& outcome : outcomes) {
    if (!has_changed_its_guest(scenario, outcome) ||
        (outcome.event.changes_settings() &&
         scenario.changes[outcome.event.value].sets(scenario::SettingsChange::kRouterDown))) {
      continue;
    }
    GuestEvent event = outcome.event;
    event.kind = event.kind == Kind::kRecover ? Kind::kStart : event.kind;
    auto words = describe(scenario, outcome.guest, event);
    if (wording == Wording::kTodays && outcome.event.kind == Kind::kStart && held.contains({outcome.guest, event.at})) {
      words = {"Powered on", ", whose programs a crash keeps down"};
    }
    words.second += outcome.outcome == events::Outcome::kClockWasAhead ? ", all but clock.offset" : "";
    Order& before = last[outcome.guest];
    Order order{event.at, std::get<Instant>(before) == event.at ? std::get<1>(before) : 0,
                std::ranges::find(kinds, event.kind) - kinds.begin(),
                event.kind == Kind::kExec || event.kind == Kind::kRenew ? 0 : event.value, words};
    std::get<1>(order) += order < before && !is_by_kind_alone ? 1 : 0;
    std::vector<GuestId>& guests = together[before = order];
    // One `start` may end both a kill and a crash, or come just as a `for` ends.
    if ((event.kind != Kind::kStart && event.kind != Kind::kMove) || guests.empty() || guests.back() != outcome.guest) {
      guests.push_back(outcome.guest);
    }
  }
  for (const auto& [event, guests] : together) {
    const auto& [at, round, kind, value, words] = event;
    past.push_back({at, kGuestEventNames.at(static_cast<size_t>(kinds.at(kind))), guests,
                    fmt::format("{} {}{}", words.first, list_of(scenario, guests), words.second)});
  }
}

std::string describe_ports(const std::vector<scenario::PortRange>& ranges) {
  std::string text;
  for (const auto [first, last] : ranges) {
    text += fmt::format(", {}{}", !text.empty() ? "" : ranges.size() == 1 && first == last ? "port " : "ports ", first);
    text += first == last ? "" : fmt::format("-{}", last);
  }
  return text;
}

void add_partitions(const Scenario& scenario, const events::Decisions& decisions, std::vector<PastEvent>& past) {
  const network::PartitionSides all_sides(scenario);
  const network::Partitions partitions(all_sides, decisions);
  auto next = scenario.network.partitions.begin();
  for (const Sides& sides : sides_of_partitions(scenario, decisions)) {
    const scenario::Partition& partition = *next++;
    if (!parts_any_guests(sides)) {
      continue;
    }
    std::vector<GuestId> all;
    std::vector<std::string> lists;
    for (const auto& side : sides) {
      all.insert(all.end(), side.begin(), side.end());
      lists.push_back(list_of(scenario, side));
    }
    const std::string what = fmt::format("{}{}", fmt::join(lists, " | "), describe_ports(partition.ports));
    past.push_back({partitions.span_of(partition).first, "partition", all,
                    (partition.one_way ? "One-way partition: " : "Partition: ") + what, sides});
    past.push_back({partitions.span_of(partition).second, "heal", all, "Partition healed: " + what, sides});
  }
}

// Those that are not as they were at the start, and that a link's line does not always give.
std::string describe_further_settings(const scenario::LinkSpec& spec, const scenario::LinkSpec& first) {
  const auto size_of = [](const scenario::QueueSize& size) {
    return fmt::format("{} {}", size.amount, size.in_packets ? "packets" : "bytes");
  };
  std::vector<std::string> parts;
  if (spec.jitter != first.jitter) {
    parts.push_back("jitter " + scenario::format_duration(spec.jitter));
  }
  if (spec.queue != first.queue) {
    parts.push_back("queue " + size_of(spec.queue));
  }
  if (spec.ecn != first.ecn) {
    parts.push_back("ecn " + (spec.ecn ? size_of(*spec.ecn) : "off"));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

void add_router_changes(const Scenario& scenario, const events::Decisions& decisions, std::vector<PastEvent>& past) {
  for (const scenario::Occurrence& occurrence : scenario.occurrences) {
    const scenario::RouterChange& change = occurrence.router_change;
    const Instant at = decisions.instant_of(occurrence.at, occurrence.cued);
    for (const scenario::RouterId router : change.routers) {
      std::vector<GuestId> guests;
      for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
        if (scenario.guests[guest].router == router) {
          guests.push_back(guest);
        }
      }
      const std::string what = fmt::format("down={} on the router {}{}", change.down, scenario.network.routers[router],
                                           guests.empty() ? "" : ", that of " + list_of(scenario, guests));
      past.push_back({at, "router", guests, "Set " + what});
      past.push_back({at + std::min(change.length, kNever - at), "unset", guests, "Undid " + what});
    }
  }
}

void add_link_changes(const scenario::Network& network, const events::Decisions& decisions,
                      std::vector<PastEvent>& past) {
  for (const auto& change : network::link_changes(network, decisions)) {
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
    const auto further = [&](uint32_t port) {
      return describe_further_settings(network.spec_towards(change.spec, port), network.spec_towards(link.spec, port));
    };
    const auto or_usual = [](const std::string& settings) { return settings.empty() ? "as at first" : settings; };
    const std::string rest =
        further(0) == further(1) ? further(0) : or_usual(further(0)) + "; back, " + or_usual(further(1));
    past.push_back({change.at,
                    "link",
                    {},
                    fmt::format("Link {} to {} is {}{}", network.routers[link.a], network.routers[link.b], state,
                                rest.empty() ? "" : " (" + rest + ")")});
  }
}

void add_empty_picks(const Scenario& scenario, const events::Decisions& decisions, std::vector<PastEvent>& past) {
  for (scenario::PickId pick = 0; pick < scenario.picks.size(); ++pick) {
    if (!decisions.guest_of(pick)) {
      const scenario::Watch& watch = scenario.watches[scenario.picks[pick].watch];
      past.push_back(
          {decisions.instant_of_pick(pick),
           "nobody",
           {},
           fmt::format("Picked nobody: none of {} had printed '{}'", list_of(scenario, watch.among), watch.pattern)});
    }
  }
}

}  // namespace

std::vector<Sides> sides_of_partitions(const Scenario& scenario, const events::Decisions& decisions) {
  const network::PartitionSides all_sides(scenario);
  const network::Partitions partitions(all_sides, decisions);
  std::vector<Sides> all;
  for (const scenario::Partition& partition : scenario.network.partitions) {
    Sides& sides = all.emplace_back(partition.sides.size());
    for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
      if (const auto side = partitions.side_of(guest, partition)) {
        sides[*side].push_back(guest);
      }
    }
  }
  return all;
}

bool parts_any_guests(const Sides& sides) {
  return std::ranges::count_if(sides, [](const std::vector<GuestId>& side) { return !side.empty(); }) > 1;
}

bool is_own_move(const Scenario& scenario, const PastOutcome& past) {
  return events::is_own_move(scenario.guests[past.guest], past.event);
}

bool has_changed_its_guest(const Scenario& scenario, const PastOutcome& past) {
  if (past.event.kind == Kind::kMove && !is_own_move(scenario, past)) {
    return false;
  }
  return past.outcome == events::Outcome::kApplied ||
         (past.outcome == events::Outcome::kClockWasAhead && scenario.changes.at(past.event.value).keys.size() > 1);
}

std::vector<PastEvent> past_events(const SavedRun& run, const History& history, Wording wording) {
  const Scenario& scenario = run.scenario;
  const events::Decisions& decisions = history.decisions;
  std::vector<PastEvent> past;
  // The summaries of earlier releases have that order, and are audited against this list.
  add_guest_events(scenario, history.outcomes, run.segment_version() < kVersionWithTimedDrops, wording, past);
  add_partitions(scenario, decisions, past);
  add_router_changes(scenario, decisions, past);
  add_link_changes(scenario.network, decisions, past);
  add_empty_picks(scenario, decisions, past);
  past.insert(past.end(), history.restarts.begin(), history.restarts.end());
  std::erase_if(past, [&](const PastEvent& event) { return event.at >= run.manifest.limit(); });
  std::ranges::stable_sort(past, {}, &PastEvent::at);
  return past;
}

}  // namespace simclock::records

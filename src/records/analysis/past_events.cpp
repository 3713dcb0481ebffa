#include "records/analysis/past_events.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cstring>
#include <map>

#include "base/utf8.h"
#include "events/output_watcher.h"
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

// Hears the news as the workers did.
class HistoryReader final : public RecordVisitor {
 public:
  explicit HistoryReader(const Scenario& scenario)
      : scenario_(scenario),
        news_(std::make_shared<std::vector<events::Sighting>>(scenario.signs.size() + scenario.picks.size())),
        history_{{scenario, [news = news_](events::Topic topic) { return (*news)[topic]; }}},
        watcher_(scenario, history_.decisions,
                 [this](events::Topic topic, events::Sighting seen) {
                   (*news_)[topic] = std::max((*news_)[topic], seen);
                   has_new_signs_ |= topic < scenario_.signs.size();
                 }),
        so_far_(scenario.guests.size()) {}

  // What has fallen by an interval follows from those before it.
  History read(const SavedRun& run, bool needs_tapes) && {
    history_.decisions.refresh();
    if (needs_tapes) {
      TapeDeck deck = run.open_tapes({.outputs = true});
      for (int64_t interval = next_interval(deck); interval < run.manifest.end_interval();
           interval = next_interval(deck)) {
        for (TapeReader* tape : deck.tapes()) {
          tape->read(0, interval + 1, *this);
        }
        if (std::exchange(has_new_signs_, false)) {
          history_.decisions.refresh();
        }
      }
    }
    for (scenario::PickId pick = 0; pick < scenario_.picks.size(); ++pick) {
      std::ignore = history_.decisions.guest_of(pick);
    }
    std::ranges::stable_sort(history_.restarts, {}, &PastEvent::guests);
    std::ranges::stable_sort(history_.flips, {}, [](const PastFlip& flip) { return std::pair(flip.at, flip.guest); });
    return std::move(history_);
  }

 private:
  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace && watcher_.watches(guest)) {
      watcher_.read(guest, output.at, output.stream == guest::OutputStream::kStderr, output.text, so_far_[guest]);
    }
  }

  void note(GuestId guest, Instant at, std::string_view text) override {
    watcher_.read_note(guest, at, text, so_far_[guest]);
    if (text.starts_with(events::kRestartNote)) {
      history_.restarts.push_back(
          {at,
           "restart",
           {guest},
           fmt::format("Restarted on {}: {}", scenario_.guests[guest].name, text.substr(events::kRestartNote.size()))});
    } else if (text.starts_with(events::kMissNote)) {
      history_.flips.push_back({at, guest, valid_utf8(text.substr(events::kMissNote.size())), std::nullopt});
    } else if (text.starts_with(events::kFlipNote)) {
      text.remove_prefix(events::kFlipNote.size());
      uint64_t bit = 0;
      std::from_chars(text.data(), text.data() + text.size(), bit);
      history_.flips.push_back({at, guest, valid_utf8(text.substr(text.find(' ') + 1)), bit});
    }
  }

  const Scenario& scenario_;
  std::shared_ptr<std::vector<events::Sighting>> news_;
  History history_;
  events::OutputWatcher watcher_;
  std::vector<events::WatchedOutput> so_far_;
  bool has_new_signs_ = false;
};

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
    case Kind::kMove:
      return {"Gave", " the address " + Ipv4Address{event.value}.text()};
    default:
      return {kVerbs.at(static_cast<size_t>(event.kind)), ""};
  }
}

void add_guest_events(const Scenario& scenario, const events::Decisions& decisions, Instant until,
                      std::vector<PastEvent>& past) {
  std::map<std::tuple<Instant, Kind, uint32_t, std::pair<std::string, std::string>>, std::vector<GuestId>> together;
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    for (GuestEvent event : events::events_that_happen(scenario, guest, decisions, until)) {
      // Every guest hears of a move.
      if (const scenario::Guest& own = scenario.guests[guest];
          event.kind == Kind::kMove && own.address.value != event.value &&
          std::ranges::count(own.later_addresses, Ipv4Address{event.value}) == 0) {
        continue;
      }
      event.kind = event.kind == Kind::kRecover ? Kind::kStart : event.kind;
      const uint32_t value = event.kind == Kind::kExec ? 0 : event.value;
      // One `start` may end both a kill and a crash.
      std::vector<GuestId>& guests = together[{event.at, event.kind, value, describe(scenario, guest, event)}];
      if (event.kind != Kind::kStart || guests.empty() || guests.back() != guest) {
        guests.push_back(guest);
      }
    }
  }
  for (const auto& [event, guests] : together) {
    const auto& [at, kind, value, words] = event;
    past.push_back({at, kGuestEventNames.at(static_cast<size_t>(kind)), guests,
                    fmt::format("{} {}{}", words.first, list_of(scenario, guests), words.second)});
  }
}

void add_partitions(const Scenario& scenario, const events::Decisions& decisions, std::vector<PastEvent>& past) {
  const network::PartitionSides all_sides(scenario);
  const network::Partitions partitions(all_sides, decisions);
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
    past.push_back({partitions.span_of(partition).first, "partition", all,
                    (partition.one_way ? "One-way partition: " : "Partition: ") + what, sides});
    past.push_back({partitions.span_of(partition).second, "heal", all, "Partition healed: " + what, sides});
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
    past.push_back({change.at,
                    "link",
                    {},
                    fmt::format("Link {} to {} is {}", network.routers[link.a], network.routers[link.b], state)});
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

// What the cue waits for, and who of several is behind.
std::string describe_wait(const Scenario& scenario, const scenario::Cue& cue, const events::Decisions& decisions) {
  std::vector<GuestId> behind;
  for (const scenario::SignId sign : cue.signs) {
    if (decisions.instant_of_sign(sign) == kNever) {
      behind.push_back(scenario.signs[sign].guest);
    }
  }
  return cue.signs.size() == 1 ? cue.text : fmt::format("{} ({} had not)", cue.text, list_of(scenario, behind));
}

}  // namespace

events::Decisions decisions_of(const SavedRun& run) {
  return HistoryReader(run.scenario).read(run, !run.scenario.picks.empty() || !run.scenario.cues.empty()).decisions;
}

History history_of(const SavedRun& run) {
  const Scenario& scenario = run.scenario;
  return HistoryReader(scenario).read(
      run, !scenario.picks.empty() || !scenario.cues.empty() || may_restart(scenario) || !scenario.corruptions.empty());
}

std::set<scenario::CueId> unmet_whens(const Scenario& scenario, const events::Decisions& decisions) {
  std::set<scenario::CueId> unmet;
  const auto consider = [&](scenario::CueId cue) {
    if (cue != scenario::kNoCue && decisions.instant_of_cue(cue) == kNever) {
      unmet.insert(cue);
    }
  };
  for (const scenario::Guest& guest : scenario.guests) {
    for (const GuestEvent& event : events::cued_events(guest)) {
      consider(event.kind == Kind::kRelease ? scenario::kNoCue : event.cued.cue);
    }
  }
  for (const scenario::Partition& partition : scenario.network.partitions) {
    consider(partition.cued.cue);
  }
  for (const scenario::CuedLinks::Track& track : scenario.network.cued_links.tracks) {
    consider(track.cue);
  }
  return unmet;
}

std::vector<std::string> open_waits(const Scenario& scenario, const events::Decisions& decisions, Instant end) {
  constexpr size_t kMostTold = 10;
  std::vector<std::vector<GuestId>> held(scenario.cues.size());
  const std::set<scenario::CueId> unmet = unmet_whens(scenario, decisions);
  std::vector<GuestId> delayed;
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    for (const GuestEvent& event : events::cued_events(scenario.guests[guest])) {
      if (event.kind != Kind::kRelease) {
        continue;
      }
      if (decisions.instant_of_cue(event.cued.cue) == kNever) {
        held[event.cued.cue].push_back(guest);
      } else if (decisions.instant_of(event.at, event.cued) >= end) {
        delayed.push_back(guest);
      }
    }
  }
  std::vector<std::string> waits;
  for (scenario::CueId cue = 0; cue < scenario.cues.size() && waits.size() < kMostTold; ++cue) {
    if (decisions.instant_of_cue(cue) != kNever) {
      continue;
    }
    const std::string what = describe_wait(scenario, scenario.cues[cue], decisions);
    if (!held[cue].empty()) {
      waits.push_back(fmt::format("{} never started: still waiting for {}", list_of(scenario, held[cue]), what));
    }
    if (unmet.contains(cue)) {
      waits.push_back("an event never happened: its `when` was still waiting for " + what);
    }
  }
  if (!delayed.empty()) {
    waits.push_back(list_of(scenario, delayed) + " never started: the run ended before the wait of `after` did");
  }
  return waits;
}

std::vector<PastEvent> past_events(const Scenario& scenario, const History& history, Instant until) {
  const events::Decisions& decisions = history.decisions;
  std::vector<PastEvent> past;
  add_guest_events(scenario, decisions, until, past);
  add_partitions(scenario, decisions, past);
  add_link_changes(scenario.network, decisions, past);
  add_empty_picks(scenario, decisions, past);
  past.insert(past.end(), history.restarts.begin(), history.restarts.end());
  std::erase_if(past, [&](const PastEvent& event) { return event.at >= until; });
  std::ranges::stable_sort(past, {}, &PastEvent::at);
  return past;
}

}  // namespace simclock::records

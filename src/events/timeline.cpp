#include "events/timeline.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace simclock::events {
namespace {

using scenario::GuestEvent;
using scenario::GuestSettings;
using Kind = GuestEvent::Kind;

void apply(const scenario::SettingsChange& change, bool has_own_upload, GuestSettings& to) {
  const GuestSettings& from = change.values;
  const auto copy = [&](std::string_view key, const auto& value, auto& target) {
    if (std::ranges::find(change.keys, key) != change.keys.end()) {
      target = value;
    }
  };
  const auto copy_disk = [&](const std::string& prefix, const scenario::Disk& value, scenario::Disk& target) {
    copy(prefix + "fsync", value.fsync, target.fsync);
    copy(prefix + "spread", value.spread, target.spread);
    copy(prefix + "bandwidth", value.bandwidth, target.bandwidth);
    copy(prefix + "latency", value.latency, target.latency);
    copy(prefix + "iops", value.iops, target.iops);
    copy(prefix + "seek", value.seek, target.seek);
    copy(prefix + "stalls", value.stalls, target.stalls);
    copy(prefix + "size", value.size, target.size);
    copy(prefix + "writeback", value.writeback, target.writeback);
    copy(prefix + "errors", value.errors, target.errors);
  };
  copy_disk("disk.", from.disk, to.disk);
  for (const scenario::NamedDisk& changed : from.disks) {
    const auto target = std::ranges::find(to.disks, changed.name, &scenario::NamedDisk::name);
    ensure(target != to.disks.end(), "an event changes only disks that its guest has");
    copy_disk("disks." + changed.name + ".", changed.settings, target->settings);
  }
  for (const auto link : {&GuestSettings::downlink, &GuestSettings::uplink}) {
    copy("access.latency", (from.*link).latency, (to.*link).latency);
    copy("access.jitter", (from.*link).jitter, (to.*link).jitter);
    copy("access.loss", (from.*link).loss, (to.*link).loss);
    copy("access.queue", (from.*link).queue, (to.*link).queue);
    copy("access.ecn", (from.*link).ecn, (to.*link).ecn);
    copy("access.down", (from.*link).down, (to.*link).down);
  }
  copy("access.reorder", from.downlink.reorder, to.downlink.reorder);
  copy("access.reorder_delay", from.downlink.reorder_delay, to.downlink.reorder_delay);
  copy("access.duplicate", from.downlink.duplicate, to.downlink.duplicate);
  copy("access.bandwidth", from.downlink.bandwidth, to.downlink.bandwidth);
  if (!has_own_upload || !change.sets(scenario::SettingsChange::kSparesUpload)) {
    copy("access.bandwidth", from.uplink.bandwidth, to.uplink.bandwidth);
  }
  copy("access.upload", from.uplink.bandwidth, to.uplink.bandwidth);
  copy("clock.offset", from.clock.offset, to.clock.offset);
  copy("clock.drift", from.clock.drift_ppb, to.clock.drift_ppb);
  copy("dns.latency", from.dns.latency, to.dns.latency);
  copy("dns.errors", from.dns.errors, to.dns.errors);
  copy("dns.loss", from.dns.loss, to.dns.loss);
  copy("cpu.speed", from.speed_thousandths, to.speed_thousandths);
  copy("cpu.quota", from.quota_thousandths, to.quota_thousandths);
}

CueId cue_of(const GuestEvent& event) { return event.cued.cue; }

}  // namespace

std::span<const GuestEvent> cued_events(const scenario::Guest& guest) {
  if (guest.events.empty() || !guest.events.back().cued) {
    return {};
  }
  return {std::ranges::partition_point(guest.events, [](const GuestEvent& event) { return !event.cued; }),
          guest.events.end()};
}

bool must_land_on_time(const scenario::Scenario& scenario, const scenario::Guest& guest) {
  return guest.access.reorder > 0 || guest.is_drawn_from ||
         std::ranges::any_of(guest.events, [&](const GuestEvent& event) {
           return is_left_open(event) ||
                  (event.kind == Kind::kSet && scenario.changes[event.value].sets("access.reorder"));
         });
}

bool is_forecast(const scenario::Scenario& scenario, const GuestEvent& event) {
  return event.changes_settings() && scenario.changes[event.value].sets(scenario::SettingsChange::kQueuedToo);
}

bool ends_when_settled(const scenario::Scenario& scenario) {
  return scenario.ends_early && std::ranges::any_of(scenario.guests, [](const scenario::Guest& guest) {
           return std::ranges::any_of(guest.processes, [](const scenario::Process& process) {
             return process.role == scenario::Process::Role::kRun && process.expect.awaited();
           });
         });
}

bool starts_programs(const GuestEvent& event) {
  return event.kind == Kind::kStart || event.kind == Kind::kRecover || event.kind == Kind::kExec;
}

bool Timeline::is_to_come(const GuestEvent& event, const scenario::Guest& guest) const {
  const auto cue = cues_.find(event.cued.cue);
  return cue == cues_.end() ||
         coming_.contains({cue->second + event.cued.delay, &event - std::to_address(guest.events.end())});
}

bool Timeline::has_more(const scenario::Guest& guest) const {
  const std::span<const GuestEvent> cued = cued_events(guest);
  return next_at(guest) != kNever ||
         std::ranges::any_of(cued, [&](const GuestEvent& event) { return is_to_come(event, guest); });
}

bool Timeline::may_start_programs(const scenario::Guest& guest) const {
  return std::ranges::any_of(std::span(guest.events).subspan(next_), [&](const GuestEvent& event) {
    return starts_programs(event) && is_to_come(event, guest);
  });
}

void Timeline::note_cue(const scenario::Guest& guest, CueId cue, Instant at) {
  if (cues_.try_emplace(cue, at).second) {
    const std::span<const GuestEvent> all = cued_events(guest);
    for (const GuestEvent& event :
         std::span(std::ranges::lower_bound(all, cue, {}, cue_of), std::ranges::upper_bound(all, cue, {}, cue_of))) {
      coming_.insert({at + event.cued.delay, &event - std::to_address(guest.events.end())});
    }
  }
}

void Timeline::hear_cues(const scenario::Guest& guest, const Decisions& decisions, Instant known_until) {
  const std::span<const GuestEvent> events = cued_events(guest);
  for (auto event = events.begin(); event != events.end();
       event = std::ranges::upper_bound(event, events.end(), event->cued.cue, {}, cue_of)) {
    if (const Instant at = decisions.instant_of_cue(event->cued.cue); at <= known_until && at != kNever) {
      note_cue(guest, event->cued.cue, at);
    }
  }
}

void Timeline::foresee(const scenario::Guest& guest) {
  coming_.clear();
  for (const auto& [cue, at] : std::exchange(cues_, {})) {
    note_cue(guest, cue, at);
  }
  std::erase_if(coming_, [&](const Coming& coming) { return coming.at <= reached_; });
}

void Timeline::forget_coming_decisions(const scenario::Scenario& scenario, GuestId guest) {
  std::erase_if(cues_, [&](const auto& cue) { return cue.second > reached_; });
  std::erase_if(coming_, [&](const Coming& coming) {
    const GuestEvent& event = scenario.guests[guest].events.end()[coming.place];
    return !cues_.contains(event.cued.cue) || !is_forecast(scenario, event);
  });
  std::erase_if(picked_by_, [&](PickId id) {
    const scenario::Pick& pick = scenario.picks[id];
    const auto cue = cues_.find(pick.cued.cue);
    return (cue == cues_.end() ? pick.at : cue->second + pick.cued.delay) > reached_;
  });
}

const GuestEvent& Timeline::peek(const scenario::Guest& guest) const {
  return next_fixed_at(guest) == next_at(guest) ? guest.events[next_] : guest.events.end()[coming_.begin()->place];
}

std::optional<Timeline::Turn> Timeline::take_turn(const scenario::Guest& guest) {
  if (std::exchange(owes_pause_, false)) {
    return Turn{{.at = reached_, .kind = Kind::kPause}};
  }
  const EventPlace place = EventPlace::of(peek(guest), guest);
  GuestEvent event = peek(guest);
  event.at = reached_ = next_at(guest);
  if (event.cued) {
    coming_.erase(coming_.begin());
  } else {
    ++next_;
  }
  const bool is_ours = event.pick == scenario::kNoPick || picked_by_.contains(event.pick);
  return is_ours ? std::optional(Turn{event, place, follow(event, guest)}) : std::nullopt;
}

std::optional<GuestEvent> Timeline::take(const scenario::Guest& guest) {
  const std::optional<Turn> turn = take_turn(guest);
  return turn && turn->outcome == Outcome::kApplied ? std::optional(turn->event) : std::nullopt;
}

std::optional<GuestEvent> Timeline::take(const scenario::Scenario& scenario, GuestId guest, const Decisions& decisions,
                                         Instant known_until) {
  const PickId pick = owes_pause_ ? scenario::kNoPick : peek(scenario.guests[guest]).pick;
  if (pick != scenario::kNoPick && decisions.instant_of_pick(pick) <= known_until && decisions.hits(pick, guest)) {
    note_picked(pick);
  }
  return take(scenario.guests[guest]);
}

Outcome Timeline::follow(const GuestEvent& event, const scenario::Guest& guest) {
  const auto applied_if = [](bool is_so, Outcome otherwise) { return is_so ? Outcome::kApplied : otherwise; };
  switch (event.kind) {
    case Kind::kSet:
      changes_.push_back(event.value);
      return Outcome::kApplied;
    case Kind::kUnset:
      return applied_if(std::erase(changes_, event.value) > 0, Outcome::kNothingToUndo);
    case Kind::kSignal:
    case Kind::kExec:
      return applied_if(!holds_.is_off(), Outcome::kWasOff);
    case Kind::kKill:
    case Kind::kCrash:
      return applied_if(holds_.apply(event), Outcome::kWasOff);
    case Kind::kPause: {
      const bool is_first = holds_.apply(event);
      return holds_.is_off() ? Outcome::kWasOff : applied_if(is_first, Outcome::kWasPaused);
    }
    case Kind::kStart:
    case Kind::kResume:
    case Kind::kRecover: {
      const bool is_last = holds_.apply(event);
      owes_pause_ = is_last && event.kind == Kind::kStart && holds_.is_paused();
      return applied_if(is_last, Outcome::kNothingToUndo);
    }
    case Kind::kRenew:
      version_ = holds_.is_off() && guest.renewals[event.value].has_programs() ? event.value + 1 : version_;
      return applied_if(holds_.is_off(), Outcome::kNothingToUndo);
    case Kind::kMove:
      return applied_if(!void_moves_.contains({event.value, event.at}), Outcome::kNothingToUndo);
    default:
      return Outcome::kApplied;
  }
}

GuestSettings Timeline::settings(const scenario::Scenario& scenario, GuestId guest) const {
  GuestSettings settings = scenario.guests[guest].first_settings();
  bool has_own_upload = scenario.guests[guest].unequal_uplink.has_value();
  bool is_router_down = false;
  for (const uint32_t change : changes_) {
    if (scenario.changes[change].sets(scenario::SettingsChange::kRouterDown)) {
      is_router_down = scenario.changes[change].values.downlink.down;
    }
    const Duration offset = settings.clock.offset;
    apply(scenario.changes[change], has_own_upload, settings);
    has_own_upload |= scenario.changes[change].sets("access.upload");
    // Cues may fall in any order, and a clock never goes back.
    settings.clock.offset = std::max(settings.clock.offset, offset);
  }
  for (size_t number = 0; number < scenario.guests[guest].disk_count(); ++number) {
    const scenario::Disk& first = scenario.guests[guest].disk_numbered(number);
    scenario::Disk& disk = number == 0 ? settings.disk : settings.disks[number - 1].settings;
    disk.is_spread_a_fault = disk.spread != first.spread;
    disk.are_stalls_a_fault = disk.stalls != first.stalls;
  }
  settings.downlink.down |= is_router_down;
  settings.uplink.down |= is_router_down;
  return settings;
}

std::vector<GuestEvent> events_that_happen(const scenario::Scenario& scenario, GuestId guest,
                                           const Decisions& decisions, Instant known_until) {
  std::vector<GuestEvent> events;
  Timeline timeline;
  timeline.hear_cues(scenario.guests[guest], decisions, known_until);
  while (timeline.next_at(scenario.guests[guest]) != kNever) {
    if (const auto event = timeline.take(scenario, guest, decisions, known_until)) {
      events.push_back(*event);
    }
  }
  return events;
}

bool is_own_move(const scenario::Guest& guest, const GuestEvent& move) {
  const Ipv4Address address{move.value};
  return guest.address == address || std::ranges::count(guest.later_addresses, address) > 0;
}

std::optional<uint32_t> address_given_at(Instant now, const scenario::Scenario& scenario, GuestId guest,
                                         const Decisions& decisions) {
  const scenario::Guest& spec = scenario.guests[guest];
  std::vector<GuestEvent> moves;
  size_t moves_before_boot = 0;
  Instant off_since = Instant::min();
  bool is_off = false;
  for (const GuestEvent& event : events_that_happen(scenario, guest, decisions, now)) {
    if (event.at > now) {
      break;
    }
    if (event.kind == Kind::kMove && event.at == now && is_own_move(spec, event)) {
      moves.push_back(event);
    } else if (event.kind == Kind::kStart) {
      moves_before_boot = moves.size();
      is_off = false;
    } else if (event.kind == Kind::kKill) {
      off_since = moves_before_boot == 0 ? event.at : off_since;
      is_off = true;
    }
  }
  moves.resize(moves_before_boot);
  std::erase_if(moves, [&](const GuestEvent& move) {
    const scenario::Occurrence& occurrence = scenario.occurrences[move.occurrence];
    const Instant begun = decisions.instant_of(occurrence.at, occurrence.cued);
    return begun < off_since || begun > now || (begun == now && is_off && occurrence.action == "kill");
  });
  const auto rank_of = [&](const GuestEvent& move) {
    const auto end_of_for = std::ranges::find_if(spec.events, [&](const GuestEvent& event) {
      return event.kind == Kind::kMove && event.ends_one && event.occurrence == move.occurrence;
    });
    return std::pair(end_of_for == spec.events.end() ? kNever : decisions.instant_of(end_of_for->at, end_of_for->cued),
                     move.occurrence);
  };
  return moves.empty() ? std::nullopt : std::optional(std::ranges::max(moves, {}, rank_of).value);
}

void ForeseenOutages::foresee(Instant now, const scenario::Scenario& scenario, GuestId guest,
                              const Decisions& decisions) {
  has_cues_ = std::ranges::any_of(cued_events(scenario.guests[guest]), &GuestEvent::is_outage);
  version_ = decisions.version();
  good_until_ = Instant::max();
  const auto expect_decision = [&](Instant at) { good_until_ = at > now ? std::min(good_until_, at) : good_until_; };
  for (const GuestEvent& event : scenario.guests[guest].events) {
    if (event.is_outage() && event.cued) {
      expect_decision(decisions.instant_of_cue(event.cued.cue));
    }
    if (event.is_outage() && event.pick != scenario::kNoPick) {
      expect_decision(decisions.instant_of_pick(event.pick));
    }
  }
  events_ = events_that_happen(scenario, guest, decisions, now);
  std::erase_if(events_, [&](const GuestEvent& event) { return !event.is_outage() || event.at >= good_until_; });
}

}  // namespace simclock::events

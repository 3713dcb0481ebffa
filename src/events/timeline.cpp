#include "events/timeline.h"

#include <algorithm>
#include <utility>

namespace simclock::events {
namespace {

using scenario::GuestEvent;
using scenario::GuestSettings;
using Kind = GuestEvent::Kind;

void apply(const scenario::SettingsChange& change, GuestSettings& to) {
  const GuestSettings& from = change.values;
  const auto copy = [&](std::string_view key, const auto& value, auto& target) {
    if (std::ranges::find(change.keys, key) != change.keys.end()) {
      target = value;
    }
  };
  copy("disk.fsync", from.disk.fsync, to.disk.fsync);
  copy("disk.spread", from.disk.spread, to.disk.spread);
  copy("disk.bandwidth", from.disk.bandwidth, to.disk.bandwidth);
  copy("disk.latency", from.disk.latency, to.disk.latency);
  copy("disk.iops", from.disk.iops, to.disk.iops);
  copy("disk.size", from.disk.size, to.disk.size);
  copy("disk.writeback", from.disk.writeback, to.disk.writeback);
  copy("disk.errors", from.disk.errors, to.disk.errors);
  for (const auto link : {&GuestSettings::downlink, &GuestSettings::uplink}) {
    copy("access.bandwidth", (from.*link).bandwidth, (to.*link).bandwidth);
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
  copy("access.upload", from.uplink.bandwidth, to.uplink.bandwidth);
  copy("clock.offset", from.clock.offset, to.clock.offset);
  copy("clock.drift", from.clock.drift_ppb, to.clock.drift_ppb);
  copy("cpu.speed", from.speed_thousandths, to.speed_thousandths);
}

}  // namespace

bool Timeline::may_start_again(const scenario::Guest& guest) const {
  return std::ranges::count(std::span(guest.events).subspan(next_), Kind::kStart, &GuestEvent::kind) > 0;
}

void Timeline::note_picked(PickId pick) {
  if (const auto place = std::ranges::lower_bound(picked_by_, pick); place == picked_by_.end() || *place != pick) {
    picked_by_.insert(place, pick);
  }
}

void Timeline::forget_coming_picks(const scenario::Scenario& scenario, GuestId guest) {
  const Instant reached = next_ == 0 ? Instant::min() : scenario.guests[guest].events[next_ - 1].at;
  std::erase_if(picked_by_, [&](PickId pick) { return scenario.picks[pick].at > reached; });
}

std::optional<GuestEvent> Timeline::take(const scenario::Guest& guest) {
  if (std::exchange(owes_pause_, false)) {
    return GuestEvent{.at = guest.events[next_ - 1].at, .kind = Kind::kPause};
  }
  const GuestEvent& event = guest.events[next_++];
  const bool is_ours = event.pick == scenario::kNoPick || std::ranges::binary_search(picked_by_, event.pick);
  return is_ours && has_effect(event) ? std::optional(event) : std::nullopt;
}

std::optional<GuestEvent> Timeline::take(const scenario::Scenario& scenario, GuestId guest, const Picks& picks,
                                         Instant known_until) {
  const PickId pick = owes_pause_ ? scenario::kNoPick : scenario.guests[guest].events[next_].pick;
  if (pick != scenario::kNoPick && scenario.picks[pick].at <= known_until && picks.guest_of(pick) == guest) {
    note_picked(pick);
  }
  return take(scenario.guests[guest]);
}

bool Timeline::has_effect(const GuestEvent& event) {
  if (event.is_outage()) {
    const bool changes_state = holds_.apply(event);
    owes_pause_ = changes_state && event.kind == Kind::kStart && holds_.is_paused();
    return changes_state;
  }
  if (event.kind == Kind::kSet) {
    changes_.push_back(event.value);
    return true;
  }
  return event.kind == Kind::kUnset ? std::erase(changes_, event.value) > 0 : !holds_.is_off();
}

GuestSettings Timeline::settings(const scenario::Scenario& scenario, GuestId guest) const {
  GuestSettings settings = scenario.guests[guest].first_settings();
  for (const uint32_t change : changes_) {
    apply(scenario.changes[change], settings);
  }
  return settings;
}

std::vector<GuestEvent> events_that_happen(const scenario::Scenario& scenario, GuestId guest, const Picks& picks,
                                           Instant known_until) {
  std::vector<GuestEvent> events;
  for (Timeline timeline; timeline.next_at(scenario.guests[guest]) != kNever;) {
    if (const auto event = timeline.take(scenario, guest, picks, known_until)) {
      events.push_back(*event);
    }
  }
  return events;
}

void ForeseenOutages::foresee(Instant now, const scenario::Scenario& scenario, GuestId guest, const Picks& picks) {
  good_until_ = Instant::max();
  for (const GuestEvent& event : scenario.guests[guest].events) {
    if (event.pick != scenario::kNoPick && event.is_outage() && scenario.picks[event.pick].at > now) {
      good_until_ = std::min(good_until_, scenario.picks[event.pick].at);
    }
  }
  events_ = events_that_happen(scenario, guest, picks, now);
  std::erase_if(events_, [&](const GuestEvent& event) { return !event.is_outage() || event.at >= good_until_; });
  if (good_until_ != Instant::max()) {
    events_.push_back({.at = good_until_, .kind = Kind::kResume});
  }
}

}  // namespace simclock::events

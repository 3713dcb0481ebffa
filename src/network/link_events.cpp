#include "network/link_events.h"

#include <algorithm>

#include "events/timeline.h"
#include "network/cued_links.h"

namespace simclock::network {
namespace {

using scenario::CueId;
using scenario::GuestEvent;
using scenario::LinkChange;

class RouterLinkEvents final : public LinkEvents {
 public:
  RouterLinkEvents(const scenario::Scenario& scenario, const events::Decisions& decisions, PortId port,
                   std::span<const LinkChange> changes)
      : LinkEvents(scenario, decisions), port_(port), coming_(changes) {
    if (is_cued(scenario.network, port / 2)) {
      for (const scenario::CuedLinks::Track& track : scenario.network.cued_links.tracks) {
        wait_for(track.cue);
      }
      list_cued_changes(kStart);
    }
    look_ahead();
  }

 private:
  void note_cue(CueId /*cue*/, Instant now) override { list_cued_changes(now); }

  void list_cued_changes(Instant now) {
    cued_ = changes_of_cued_link(scenario().network, decisions(), port_ / 2, now);
    coming_ = {std::ranges::upper_bound(cued_, taken_until_, {}, &LinkChange::at), cued_.end()};
  }

  [[nodiscard]] Instant find_next() const override { return coming_.empty() ? kNever : coming_.front().at; }

  void take_one(Change& change) override {
    taken_until_ = coming_.front().at;
    change.spec = scenario().network.spec_towards(coming_.front().spec, port_);
    coming_ = coming_.subspan(1);
  }

  PortId port_;
  std::vector<LinkChange> cued_;
  std::span<const LinkChange> coming_;
  Instant taken_until_ = Instant::min();
};

class AccessLinkEvents final : public LinkEvents {
 public:
  AccessLinkEvents(const scenario::Scenario& scenario, const events::Decisions& decisions, GuestId guest,
                   bool is_uplink)
      : LinkEvents(scenario, decisions), id_(guest), guest_(scenario.guests[guest]), is_uplink_(is_uplink) {
    for (const GuestEvent& event : events::cued_events(guest_)) {
      if (event.changes_settings() ||
          (is_uplink && (event.kind == GuestEvent::Kind::kKill || event.kind == GuestEvent::Kind::kStart))) {
        wait_for(event.cued.cue);
      }
    }
    look_ahead();
  }

 private:
  void note_cue(CueId cue, Instant /*now*/) override {
    timeline_.note_cue(guest_, cue, decisions().instant_of_cue(cue));
  }

  [[nodiscard]] Instant find_next() const override { return timeline_.next_at(guest_); }

  void take_one(Change& change) override {
    const auto event = timeline_.take(scenario(), id_, decisions(), find_next());
    if (event && event->changes_settings()) {
      const scenario::GuestSettings settings = timeline_.settings(scenario(), id_);
      change.spec = is_uplink_ ? settings.uplink : settings.downlink;
    }
    change.loses_power |= event && event->kind == GuestEvent::Kind::kKill && is_uplink_;
  }

  GuestId id_;
  const scenario::Guest& guest_;
  bool is_uplink_;
  events::Timeline timeline_;
};

}  // namespace

void LinkEvents::wait_for(CueId cue) {
  if (cue != scenario::kNoCue && (open_cues_.empty() || open_cues_.back() != cue)) {
    open_cues_.push_back(cue);
  }
}

void LinkEvents::look_ahead() {
  const Instant next = find_next();
  next_at_ = next < kStart + scenario_.duration ? next : kNever;
}

void LinkEvents::hear(Instant now) {
  if (next_cue() > now) {
    return;
  }
  std::erase_if(open_cues_, [&](CueId cue) {
    const bool has_fallen = decisions_.instant_of_cue(cue) <= now;
    if (has_fallen) {
      note_cue(cue, now);
    }
    return has_fallen;
  });
  look_ahead();
}

Instant LinkEvents::next_cue() const {
  Instant first = kNever;
  for (const CueId cue : open_cues_) {
    first = std::min(first, decisions_.instant_of_cue(cue));
  }
  return first;
}

LinkEvents::Change LinkEvents::take(const scenario::LinkSpec& spec) {
  Change change{spec};
  while (find_next() == next_at_) {
    take_one(change);
  }
  look_ahead();
  return change;
}

void LinkEvents::pass(Instant now, scenario::LinkSpec& spec) {
  hear(now);
  while (next_at_ <= now) {
    spec = take(spec).spec;
  }
}

std::unique_ptr<LinkEvents> events_of_link(const scenario::Scenario& scenario, const events::Decisions& decisions,
                                           PortId port, std::span<const LinkChange> changes) {
  return std::make_unique<RouterLinkEvents>(scenario, decisions, port, changes);
}

std::unique_ptr<LinkEvents> events_of_access_link(const scenario::Scenario& scenario,
                                                  const events::Decisions& decisions, PortId port) {
  const PortNumbering numbering(scenario);
  return std::make_unique<AccessLinkEvents>(scenario, decisions, numbering.guest_of(port), numbering.is_uplink(port));
}

}  // namespace simclock::network

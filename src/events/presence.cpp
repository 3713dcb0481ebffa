#include "events/presence.h"

#include <algorithm>

namespace simclock::events {
namespace {

constexpr std::string_view kPresenceNote = "comes or goes ";
// A program that is free to start does so well within this time.
constexpr Duration kTimeToStart = 1ms;

bool starts_when_free(const scenario::Guest& guest) {
  using Role = scenario::Process::Role;
  return std::ranges::none_of(guest.processes, [](const scenario::Process& process) {
    return process.role == Role::kTake || (process.role == Role::kRun && process.start > kStart);
  });
}

std::vector<Instant> returns_of(const scenario::Guest& guest) {
  using Kind = scenario::GuestEvent::Kind;
  std::vector<Instant> returns;
  for (const scenario::GuestEvent& event : guest.events) {
    if ((event.kind == Kind::kStart || event.kind == Kind::kRecover) && !event.cued &&
        event.pick == scenario::kNoPick) {
      returns.push_back(event.at);
    }
  }
  std::ranges::sort(returns);
  return returns;
}

}  // namespace

// Runs that go on from one saved state may have more or fewer picks, and must still agree on these topics.
Presence::Presence(const scenario::Scenario& scenario)
    : first_topic_(scenario.signs.size() + scenario::kMaxPicks), time_to_spread_(time_to_fall(scenario)) {
  for (const scenario::Guest& guest : scenario.guests) {
    by_guest_.push_back(guest.container ? std::optional(Service{services_++, is_listed_at_first(guest),
                                                                release_of(guest, scenario), returns_of(guest)})
                                        : std::nullopt);
  }
}

bool Presence::is_listed_at_first(const scenario::Guest& guest) {
  return starts_when_free(guest) &&
         std::ranges::count(guest.events, scenario::GuestEvent::Kind::kRelease, &scenario::GuestEvent::kind) == 0;
}

std::optional<Presence::Release> Presence::release_of(const scenario::Guest& guest,
                                                      const scenario::Scenario& scenario) {
  const auto event = std::ranges::find(guest.events, scenario::GuestEvent::Kind::kRelease, &scenario::GuestEvent::kind);
  if (event == guest.events.end() || !starts_when_free(guest)) {
    return std::nullopt;
  }
  return Release{scenario.cues[event->cued.cue].signs, event->cued.delay};
}

std::span<const Topic> Presence::awaited_by(GuestId guest) const {
  const std::optional<Service>& service = by_guest_[guest];
  return service && service->release ? std::span(service->release->signs) : std::span<const Topic>{};
}

bool Presence::has_just_returned(const Service& service, Instant at) const {
  const auto next = std::ranges::lower_bound(service.returns, at - time_to_spread_ - kTimeToStart);
  return next != service.returns.end() && *next < at;
}

bool Presence::is_just_released(const Service& service, Instant at, std::span<const Sighting> news) const {
  if (!service.release) {
    return false;
  }
  Instant last_sign = kStart - time_to_spread_;
  for (const Topic sign : service.release->signs) {
    last_sign = std::max(last_sign, news[sign].instant_of_sign());
  }
  const Instant latest = at - service.release->delay - time_to_spread_;
  return last_sign < latest && last_sign >= latest - time_to_spread_ - kTimeToStart;
}

std::string Presence::note_of(uint32_t change) { return std::string(kPresenceNote) + std::to_string(change); }

std::optional<Topic> Presence::topic_of(GuestId guest, std::string_view note) const {
  return note.starts_with(kPresenceNote) ? topic_of(guest, std::stoul(std::string(note.substr(kPresenceNote.size()))))
                                         : std::nullopt;
}

std::optional<Topic> Presence::topic_of(GuestId guest, uint32_t change) const {
  const std::optional<Service>& service = by_guest_[guest];
  return service && change < most_changes() ? std::optional(first_topic_ + change * services_ + service->number)
                                            : std::nullopt;
}

bool Presence::is_listed(GuestId guest, Instant at, std::span<const Sighting> news) const {
  const std::optional<Service>& service = by_guest_[guest];
  const auto has_spread = [&](std::optional<Topic> topic) {
    return topic && news[*topic].instant_of_sign() < at - time_to_spread_;
  };
  uint32_t changes = 0;
  while (has_spread(topic_of(guest, changes))) {
    ++changes;
  }
  return !service || service->is_listed_at_first == (changes % 2 == 0) ||
         (changes == 0 ? is_just_released(*service, at, news) : has_just_returned(*service, at));
}

}  // namespace simclock::events

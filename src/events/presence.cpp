#include "events/presence.h"

#include <algorithm>

namespace simclock::events {
namespace {

constexpr std::string_view kPresenceNote = "comes or goes ";

}  // namespace

// Runs that go on from one saved state may have more or fewer picks, and must still agree on these topics.
Presence::Presence(const scenario::Scenario& scenario)
    : first_topic_(scenario.signs.size() + scenario::kMaxPicks), time_to_spread_(time_to_fall(scenario)) {
  for (const scenario::Guest& guest : scenario.guests) {
    by_guest_.push_back(guest.container ? std::optional(Service{services_++, is_listed_at_first(guest)})
                                        : std::nullopt);
  }
}

bool Presence::is_listed_at_first(const scenario::Guest& guest) {
  using Role = scenario::Process::Role;
  const auto comes_later = [](const scenario::Process& process) {
    return process.role == Role::kTake || (process.role == Role::kRun && process.start > kStart);
  };
  return std::ranges::none_of(guest.processes, comes_later) &&
         std::ranges::count(guest.events, scenario::GuestEvent::Kind::kRelease, &scenario::GuestEvent::kind) == 0;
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
  return !service || service->is_listed_at_first == (changes % 2 == 0);
}

}  // namespace simclock::events

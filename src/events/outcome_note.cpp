#include "events/outcome_note.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <span>

namespace simclock::events {
namespace {

using scenario::GuestEvent;

// In the order of Outcome.
constexpr auto kNames = std::to_array<std::string_view>(
    {"applied", "was off", "was paused", "no process", "nothing to undo", "begun", "no data", "clock was ahead"});

// Those with no cue come first, and their number is the greatest.
uint32_t track_of(scenario::CueId cue) { return cue + 1; }

std::span<const GuestEvent> events_of(scenario::CueId cue, const scenario::Guest& guest) {
  const auto track = [](const GuestEvent& event) { return track_of(event.cued.cue); };
  return {std::ranges::lower_bound(guest.events, track_of(cue), {}, track),
          std::ranges::upper_bound(guest.events, track_of(cue), {}, track)};
}

}  // namespace

EventPlace EventPlace::of(const GuestEvent& event, const scenario::Guest& guest) {
  return {event.cued.cue, static_cast<uint32_t>(&event - events_of(event.cued.cue, guest).data())};
}

const GuestEvent* EventPlace::in(const scenario::Guest& guest) const {
  const std::span<const GuestEvent> events = events_of(cue, guest);
  return rank < events.size() ? &events[rank] : nullptr;
}

std::string OutcomeNote::text() const {
  return fmt::format("event: {} {} {}", track_of(place.cue), place.rank, kNames[static_cast<size_t>(outcome)]);
}

std::optional<OutcomeNote> OutcomeNote::parse(std::string_view note) {
  static const RE2 kForm(R"(event: (\d+) (\d+) (.*))");
  uint32_t track = 0;
  uint32_t rank = 0;
  std::string name;
  if (!RE2::FullMatch(std::string(note), kForm, &track, &rank, &name) || std::ranges::count(kNames, name) == 0) {
    return std::nullopt;
  }
  return OutcomeNote{{track - 1, rank}, static_cast<Outcome>(std::ranges::find(kNames, name) - kNames.begin())};
}

}  // namespace simclock::events

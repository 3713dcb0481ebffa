#pragma once

#include <optional>
#include <span>
#include <vector>

#include "events/picks.h"
#include "scenario/events/holds.h"

namespace simclock::events {

// Goes through one guest's events in order. Kills and pauses that overlap merge, and an event with a pick happens only
// if that picked this guest. Each call is handed the guest's part of the scenario, which an arena may not keep.
class Timeline {
 public:
  [[nodiscard]] Instant next_at(const scenario::Guest& guest) const {
    return owes_pause_ ? guest.events[next_ - 1].at : next_ < guest.events.size() ? guest.events[next_].at : kNever;
  }
  [[nodiscard]] bool may_start_again(const scenario::Guest& guest) const;

  // Call it before the pick's instant is taken.
  void note_picked(PickId pick);
  [[nodiscard]] const std::vector<PickId>& picked_by() const { return picked_by_; }
  // Those after the last event that it took. Whether they are known yet depends on the placement.
  void forget_coming_picks(const scenario::Scenario& scenario, GuestId guest);

  // Moves past the next event, and gives it unless it changes nothing.
  std::optional<scenario::GuestEvent> take(const scenario::Guest& guest);
  // The same, for those who can ask whom a pick has picked. Picks after `known_until` count as another guest's.
  std::optional<scenario::GuestEvent> take(const scenario::Scenario& scenario, GuestId guest, const Picks& picks,
                                           Instant known_until);

  // The guest's own, under the `set` events that hold now.
  [[nodiscard]] scenario::GuestSettings settings(const scenario::Scenario& scenario, GuestId guest) const;

 private:
  bool has_effect(const scenario::GuestEvent& event);

  size_t next_ = 0;
  scenario::Holds holds_;
  bool owes_pause_ = false;        // A guest starts unpaused, so a pause that still holds is given again.
  std::vector<PickId> picked_by_;  // Sorted.
  std::vector<uint32_t> changes_;  // In Scenario::changes, oldest first.
};

// The events that happen to a guest, as far as the picks up to `known_until` tell.
std::vector<scenario::GuestEvent> events_that_happen(const scenario::Scenario& scenario, GuestId guest,
                                                     const Picks& picks, Instant known_until);

// A guest's kills, starts, pauses and resumes, as they can be foreseen at an instant. Nothing can be told past the
// first of them whose pick is still open. A resume stands in its place, so that a paused guest keeps its packets.
class ForeseenOutages {
 public:
  // `now` never decreases.
  std::span<const scenario::GuestEvent> at(Instant now, const scenario::Scenario& scenario, GuestId guest,
                                           const Picks& picks) {
    if (now >= good_until_) [[unlikely]] {
      foresee(now, scenario, guest, picks);
    }
    return events_;
  }

 private:
  void foresee(Instant now, const scenario::Scenario& scenario, GuestId guest, const Picks& picks);

  Instant good_until_ = Instant::min();
  std::vector<scenario::GuestEvent> events_;
};

}  // namespace simclock::events

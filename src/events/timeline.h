#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "events/decisions.h"
#include "events/outcome_note.h"
#include "scenario/events/holds.h"

namespace simclock::events {

// Goes through one guest's events in order. Kills and pauses that overlap merge, an event with a pick happens only if
// that picked this guest, and one with a cue only once that has fallen. At one instant, those with no cue come first.
// Each call is handed the guest's part of the scenario, which an arena may not keep.
class Timeline {
 public:
  [[nodiscard]] Instant next_at(const scenario::Guest& guest) const {
    return owes_pause_ ? reached_ : std::min(next_fixed_at(guest), coming_.empty() ? kNever : coming_.begin()->at);
  }
  [[nodiscard]] bool is_kept_down() const { return holds_.is_kept_down(); }
  [[nodiscard]] scenario::Version version() const { return version_; }
  // Neither depends on how early it hears of a cue.
  [[nodiscard]] bool has_more(const scenario::Guest& guest) const;
  [[nodiscard]] bool may_start_programs(const scenario::Guest& guest) const;

  // Call them before their instants are taken.
  void note_picked(PickId pick) { picked_by_.insert(pick); }
  void note_cue(const scenario::Guest& guest, CueId cue, Instant at);
  void note_void_move(uint32_t address, Instant at) { void_moves_.emplace(address, at); }
  [[nodiscard]] const std::set<std::pair<uint32_t, Instant>>& void_moves() const { return void_moves_; }
  [[nodiscard]] const std::set<PickId>& picked_by() const { return picked_by_; }
  [[nodiscard]] const std::map<CueId, Instant>& cues() const { return cues_; }
  // A checkpoint may be restored under other events to come than it was taken under.
  void foresee(const scenario::Guest& guest);
  // For a forecast: those after the last event that it took, since whether they are known yet depends on the placement.
  // Of the events whose cues have fallen, it keeps only those that a forecast is about.
  void forget_coming_decisions(const scenario::Scenario& scenario, GuestId guest);

  struct Turn {
    scenario::GuestEvent event;       // With its instant.
    std::optional<EventPlace> place;  // A pause that is given again has none.
    // As far as the kills, pauses and crashes so far decide it.
    Outcome outcome = Outcome::kApplied;
  };
  // Moves past the next event, and gives it unless its pick is another guest's.
  std::optional<Turn> take_turn(const scenario::Guest& guest);
  // The same, but it gives only an event that changes something.
  std::optional<scenario::GuestEvent> take(const scenario::Guest& guest);

  // For those who can ask what has been decided. Cues after `known_until` count as open, and picks as another guest's.
  void hear_cues(const scenario::Guest& guest, const Decisions& decisions, Instant known_until);
  std::optional<scenario::GuestEvent> take(const scenario::Scenario& scenario, GuestId guest,
                                           const Decisions& decisions, Instant known_until);

  // The guest's own, under the `set` events that hold now.
  [[nodiscard]] scenario::GuestSettings settings(const scenario::Scenario& scenario, GuestId guest) const;

 private:
  // An event whose cue has fallen.
  struct Coming {
    Instant at;
    // From the end of the guest's events, since a checkpoint may be restored under more or fewer that have no cue.
    std::ptrdiff_t place = 0;

    auto operator<=>(const Coming&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };

  [[nodiscard]] Instant next_fixed_at(const scenario::Guest& guest) const {
    return next_ < guest.events.size() ? guest.events[next_].at : kNever;
  }
  [[nodiscard]] const scenario::GuestEvent& peek(const scenario::Guest& guest) const;
  [[nodiscard]] bool is_to_come(const scenario::GuestEvent& event, const scenario::Guest& guest) const;
  Outcome follow(const scenario::GuestEvent& event, const scenario::Guest& guest);

  size_t next_ = 0;  // Among those with no cue.
  Instant reached_ = Instant::min();
  scenario::Holds holds_;
  scenario::Version version_ = 0;
  bool owes_pause_ = false;  // A guest starts unpaused, so a pause that still holds is given again.
  std::set<PickId> picked_by_;
  std::map<CueId, Instant> cues_;
  std::set<std::pair<uint32_t, Instant>> void_moves_;
  std::set<Coming> coming_;
  std::vector<uint32_t> changes_;  // In Scenario::changes, oldest first.
};

// The last of a guest's events: those that have a cue.
std::span<const scenario::GuestEvent> cued_events(const scenario::Guest& guest);

// Whether the run has yet to decide something that bears on the packets for its guest.
inline bool is_left_open(const scenario::GuestEvent& event) {
  return event.pick != scenario::kNoPick || (event.cued && (event.is_outage() || event.changes_settings()));
}

// What becomes of a packet may hang on a pick or a cue, which is not known ahead of the horizon; or a later one may
// overtake it. It must then wait at the guest's downlink until it arrives.
bool must_land_on_time(const scenario::Scenario& scenario, const scenario::Guest& guest);

// Whether it changes the speed of packets that are queued already.
bool is_forecast(const scenario::Scenario& scenario, const scenario::GuestEvent& event);

// Whether the run ends once all its guests have settled.
bool ends_when_settled(const scenario::Scenario& scenario);

// While such an event is to come, the run does not end early.
bool starts_programs(const scenario::GuestEvent& event);

// The events that happen to a guest, as far as the decisions up to `known_until` tell.
std::vector<scenario::GuestEvent> events_that_happen(const scenario::Scenario& scenario, GuestId guest,
                                                     const Decisions& decisions, Instant known_until);

// Every guest hears of a kMove. This tells whether the address is its own.
bool is_own_move(const scenario::Guest& guest, const scenario::GuestEvent& move);

// The new address with which a guest boots at `now`, if any. An event gives its own at the first boot after it. Of
// several, a `start`'s counts, or else that of the kill whose `for` ends last.
std::optional<uint32_t> address_given_at(Instant now, const scenario::Scenario& scenario, GuestId guest,
                                         const Decisions& decisions);

// A guest's kills, starts, pauses and resumes, up to the next pick or cue that bears on them. How far that is may
// depend on the placement, but it is always past the present.
class ForeseenOutages {
 public:
  // `now` never decreases.
  std::span<const scenario::GuestEvent> at(Instant now, const scenario::Scenario& scenario, GuestId guest,
                                           const Decisions& decisions) {
    if (now >= good_until_ || (has_cues_ && version_ != decisions.version())) [[unlikely]] {
      foresee(now, scenario, guest, decisions);
    }
    return events_;
  }

 private:
  void foresee(Instant now, const scenario::Scenario& scenario, GuestId guest, const Decisions& decisions);

  Instant good_until_ = Instant::min();
  bool has_cues_ = false;
  uint32_t version_ = 0;
  std::vector<scenario::GuestEvent> events_;
};

}  // namespace simclock::events

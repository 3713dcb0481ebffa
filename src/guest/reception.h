#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/packet.h"
#include "guest/guest.h"
#include "scenario/scenario.h"

namespace simclock::guest {

// Which packets a guest's kills and pauses cost it. That follows from the scenario and the times of delivery alone, so
// it is the same for every kind of guest. A packet that a paused guest's NIC keeps counts as delivered here, even if
// the scenario foretells its loss, so that it is recorded in one way however that comes about: see Pauses.
class Reception {
 public:
  using Events = std::span<const scenario::GuestEvent>;

  // For each packet in turn. `events` are the guest's, and `end` is the scenario's duration.
  Fate admit(Events events, Instant end, Instant due) {
    if (due >= end) {
      return Fate::kDelivered;  // It stays in flight.
    }
    while (next_event_ < events.size() && events[next_event_].at <= due) {
      pass_instant(events);
      held_ = state_ == State::kPaused ? held_ : 0;
    }
    if (state_ != State::kPaused) {
      return state_ == State::kOff ? Fate::kGuestOff : Fate::kDelivered;
    }
    if (held_ == kReceiveRingPackets) {
      return Fate::kGuestPaused;
    }
    ++held_;
    return Fate::kDelivered;
  }

  // As of the last packet.
  [[nodiscard]] bool is_paused() const { return state_ == State::kPaused; }

  // Whether the guest is at any time from `from` on in the state that this fate needs.
  static bool could_lose(Events events, Instant from, Fate fate) {
    const State needed = fate == Fate::kGuestOff ? State::kOff : State::kPaused;
    for (Reception walk; walk.next_event_ < events.size();) {
      walk.pass_instant(events);
      if (walk.state_ == needed && (walk.next_event_ == events.size() || events[walk.next_event_].at > from)) {
        return true;
      }
    }
    return false;
  }

 private:
  friend class Pauses;
  enum class State : uint8_t { kRunning, kPaused, kOff };

  // Takes in all the events of the next instant that has any. Returns whether the guest lost power in it.
  bool pass_instant(Events events) {
    using Kind = scenario::GuestEvent::Kind;
    bool killed = false;
    for (const Instant at = events[next_event_].at; next_event_ < events.size() && events[next_event_].at == at;
         ++next_event_) {
      const Kind kind = events[next_event_].kind;
      if (kind == Kind::kKill) {
        state_ = State::kOff;
        killed = true;
        held_ = 0;
      } else if (state_ == State::kOff ? kind == Kind::kStart : kind != Kind::kStart) {
        state_ = kind == Kind::kPause ? State::kPaused : State::kRunning;
      }
    }
    return killed;
  }

  uint32_t next_event_ = 0;
  uint32_t held_ = 0;
  State state_ = State::kRunning;

 public:
  SIMCLOCK_FIELDS(next_event_, held_, state_)
};

// What becomes of the packets that a guest's NIC keeps. A pick or an early end may decide that long after they came.
class Pauses {
 public:
  Pauses() = default;
  explicit Pauses(Reception::Events events) {
    for (Reception walk; walk.next_event_ < events.size();) {
      const Instant at = events[walk.next_event_].at;
      const bool was_paused = walk.is_paused();
      const bool killed = walk.pass_instant(events);
      if (was_paused && (killed || !walk.is_paused())) {
        pauses_.back() = {pauses_.back().from, at, killed};
      }
      if (walk.is_paused() && (killed || !was_paused)) {
        pauses_.push_back({at});
      }
    }
  }

  // Of a packet that Reception called delivered, going by what happened before `limit`. One that is still kept then is
  // in flight.
  [[nodiscard]] Fate fate_of(Instant due, Instant limit) const {
    const auto pause = std::ranges::upper_bound(pauses_, due, {}, &Pause::until);
    if (pause == pauses_.end() || pause->from > due) {
      return Fate::kDelivered;
    }
    return pause->until >= limit ? Fate::kInFlight : pause->ends_in_kill ? Fate::kGuestPaused : Fate::kDelivered;
  }

 private:
  struct Pause {
    Instant from;
    Instant until = kNever;
    bool ends_in_kill = false;
  };

  std::vector<Pause> pauses_;
};

}  // namespace simclock::guest

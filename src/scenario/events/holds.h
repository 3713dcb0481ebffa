#pragma once

#include <cstdint>

#include "scenario/scenario.h"

namespace simclock::scenario {

// How many kills and pauses hold a guest now.
struct Holds {
  uint32_t kills = 0;
  uint32_t pauses = 0;

  // For a kill, start, pause or resume. Returns whether the guest's state changes.
  bool apply(const GuestEvent& event) {
    using Kind = GuestEvent::Kind;
    uint32_t& holds = event.kind == Kind::kKill || event.kind == Kind::kStart ? kills : pauses;
    if (event.kind == Kind::kKill || event.kind == Kind::kPause) {
      return ++holds == 1;
    }
    if (holds == 0) {
      return false;
    }
    holds = event.ends_one ? holds - 1 : 0;
    return holds == 0;
  }
};

}  // namespace simclock::scenario

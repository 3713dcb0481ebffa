#pragma once

#include "scenario/waiting.h"

namespace simclock::scenario {

// When something is to happen, as a reader has it: so long after a cue, or after the start.
struct Moment {
  CueId cue = kNoCue;
  Duration offset{};

  // As a scenario keeps it.
  [[nodiscard]] Instant fixed() const { return cue == kNoCue ? kStart + offset : kNever; }
  [[nodiscard]] Cued cued() const { return cue == kNoCue ? Cued{} : Cued{cue, offset}; }

  Moment operator+(Duration later) const { return {cue, offset + later}; }
};

}  // namespace simclock::scenario

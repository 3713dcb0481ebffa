#pragma once

#include <map>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// The moments at which one guest may come back from a kill, whenever the cues fall and whomever the picks find.
class Returns {
 public:
  // For each of its kills and starts, with the end of a `for` after its kill. One that hangs on a pick is not certain.
  void add(const GuestEvent& event, bool is_certain);
  // The starts, and the ends of other kills' `for`s, that may give the first boot after a kill whose `for` ends at the
  // moment of `end`.
  [[nodiscard]] std::vector<GuestEvent> others_after(const Occurrence& kill, const GuestEvent& end) const;

 private:
  struct Step {
    GuestEvent event;
    bool is_certain = false;
  };
  // Those with one cue, or with none. Their order is known.
  struct Track {
    std::multimap<Duration, Step> steps;
    Duration time_held{};  // By all its kills together.
  };
  struct TimedKill {
    Duration begins{};
    uint32_t occurrence = 0;
  };

  // The longest that kills with any other cue may hold the guest.
  [[nodiscard]] Duration time_held_beside(CueId cue) const;

  std::map<CueId, Track> tracks_;
  std::map<uint32_t, TimedKill> timed_kills_;  // By the value that each shares with its end.
};

}  // namespace simclock::scenario

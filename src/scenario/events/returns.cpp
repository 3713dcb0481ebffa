#include "scenario/events/returns.h"

#include <algorithm>

#include "scenario/events/holds.h"

namespace simclock::scenario {
namespace {

using Kind = GuestEvent::Kind;

Duration offset_of(const auto& event) { return event.cued ? event.cued.delay : event.at - kStart; }

}  // namespace

void Returns::add(const GuestEvent& event, bool is_certain) {
  Track& track = tracks_[event.cued.cue];
  track.steps.emplace(offset_of(event), Step{event, is_certain});
  if (event.ends_one) {
    track.time_held = std::min(track.time_held + offset_of(event) - timed_kills_.at(event.value).begins, kForever);
  } else if (event.kind == Kind::kKill && event.value == 0) {
    track.time_held = kForever;
  } else if (event.kind == Kind::kKill) {
    timed_kills_[event.value] = {offset_of(event), event.occurrence};
  }
}

Duration Returns::time_held_beside(CueId cue) const {
  Duration time{};
  for (const auto& [other, track] : tracks_) {
    time = other == cue ? time : std::min(time + track.time_held, kForever);
  }
  return time;
}

std::vector<GuestEvent> Returns::others_after(const Occurrence& kill, const GuestEvent& end) const {
  std::vector<GuestEvent> starts;
  for (const auto& [cue, track] : tracks_) {
    for (const auto& [offset, step] : track.steps) {
      if (cue != kill.cued.cue && step.event.kind == Kind::kStart) {
        starts.push_back(step.event);
      }
    }
  }
  // Between the kills of its own track, the guest stays off only for as long as those of the others can last.
  Duration left_to_bridge = time_held_beside(kill.cued.cue);
  Duration reached = offset_of(kill);
  Holds holds;
  for (const auto& [offset, step] : tracks_.at(kill.cued.cue).steps) {
    left_to_bridge -= holds.is_off() ? 0ns : std::max(offset - reached, 0ns);
    if (left_to_bridge < 0ns) {
      break;
    }
    reached = std::max(reached, offset);
    const bool is_a_start = step.event.kind == Kind::kStart && !step.event.ends_one;
    if (!is_a_start || step.is_certain) {
      holds.apply(step.event);
    }
    const bool ends_another = step.event.ends_one && timed_kills_.at(step.event.value).occurrence != end.occurrence;
    if (is_a_start ? offset >= offset_of(kill) : ends_another && offset >= offset_of(end)) {
      starts.push_back(step.event);
    }
    if (is_a_start && step.is_certain && offset > offset_of(kill)) {
      break;
    }
  }
  return starts;
}

}  // namespace simclock::scenario

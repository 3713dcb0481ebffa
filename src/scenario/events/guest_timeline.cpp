#include "scenario/events/guest_timeline.h"

#include <algorithm>

namespace simclock::scenario {
namespace {

using Kind = GuestEvent::Kind;

// How many kills and pauses hold a guest now.
struct Holds {
  int kills = 0;
  int pauses = 0;

  // Returns whether the guest's state changes.
  bool apply(Kind kind, bool implied) {
    int& holds = kind == Kind::kKill || kind == Kind::kStart ? kills : pauses;
    if (kind == Kind::kKill || kind == Kind::kPause) {
      return ++holds == 1;
    }
    if (holds == 0) {
      return false;
    }
    holds = implied ? holds - 1 : 0;
    return holds == 0;
  }
};

}  // namespace

void apply_guest_actions(std::vector<GuestAction> actions, std::vector<Guest>& guests) {
  std::ranges::stable_sort(actions, {}, &GuestAction::at);
  std::vector<Holds> holds(guests.size());
  for (const GuestAction& action : actions) {
    bool changed_any = false;
    for (const GuestId guest : action.guests) {
      if (holds[guest].apply(action.kind, action.implied)) {
        guests[guest].events.push_back({action.at, action.kind});
        changed_any = true;
      }
    }
    if (changed_any || action.implied || action.guests.empty()) {
      continue;
    }
    if (action.kind == Kind::kStart) {
      action.written.fail("it has not been killed at that time; to begin late, give the guest or process a 'start'");
    }
    if (action.kind == Kind::kResume) {
      action.written.fail("it is not paused at that time");
    }
  }
}

}  // namespace simclock::scenario

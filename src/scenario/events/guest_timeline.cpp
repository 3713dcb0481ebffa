#include "scenario/events/guest_timeline.h"

#include <algorithm>
#include <map>

#include "scenario/events/holds.h"
#include "scenario/events/settings_change.h"

namespace simclock::scenario {
namespace {

using Kind = GuestEvent::Kind;

// In time order, so that runs which differ only later give their earlier ones the same numbers.
void renumber_holds(std::vector<GuestAction>& actions) {
  std::map<uint32_t, uint32_t> numbers;
  for (GuestAction& action : actions) {
    if (action.event.is_outage() && action.event.value != 0) {
      action.event.value = numbers.try_emplace(action.event.value, numbers.size() + 1).first->second;
    }
  }
}

template <class Visit>
void for_each_candidate(const GuestAction& action, const Scenario& scenario, Visit visit) {
  for (const GuestId guest : action.targets.guests) {
    visit(guest, kNoPick);
  }
  for (const PickId pick : action.targets.picks) {
    for (const GuestId guest : scenario.watches[scenario.picks[pick].watch].among) {
      visit(guest, pick);
    }
  }
}

}  // namespace

void apply_guest_actions(std::vector<GuestAction> actions, Scenario& scenario) {
  std::ranges::stable_sort(actions, {}, [](const GuestAction& action) { return action.event.at; });
  renumber_holds(actions);
  std::vector<bool> depends_on_picks(scenario.guests.size());
  for (const GuestAction& action : actions) {
    for_each_candidate(action, scenario, [&](GuestId guest, PickId pick) {
      depends_on_picks[guest] = depends_on_picks[guest] || (pick != kNoPick && action.event.is_outage());
    });
  }
  std::vector<Holds> holds(scenario.guests.size());
  for (const GuestAction& action : actions) {
    bool named_any = false;
    bool changed_any = false;
    for_each_candidate(action, scenario, [&](GuestId id, PickId pick) {
      Guest& guest = scenario.guests[id];
      GuestEvent event = action.event;
      event.pick = pick;
      if (event.kind == Kind::kSet) {
        action.written.blame([&] { admit_change(scenario.changes[event.value], scenario, guest); });
      }
      named_any = true;
      if (!event.is_outage() || depends_on_picks[id] || holds[id].apply(event)) {
        // What is left of merged kills or pauses never overlaps.
        event.value = event.is_outage() && !depends_on_picks[id] ? 0 : event.value;
        guest.events.push_back(event);
        changed_any = true;
      }
    });
    if (changed_any || action.event.ends_one || !named_any) {
      continue;
    }
    if (action.event.kind == Kind::kStart) {
      action.written.fail("it has not been killed at that time; to begin late, give the guest or process a 'start'");
    }
    if (action.event.kind == Kind::kResume) {
      action.written.fail("it is not paused at that time");
    }
  }
}

}  // namespace simclock::scenario

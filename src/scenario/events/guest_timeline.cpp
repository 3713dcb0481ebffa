#include "scenario/events/guest_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "scenario/events/holds.h"
#include "scenario/events/settings_change.h"

namespace simclock::scenario {
namespace {

using Kind = GuestEvent::Kind;

bool is_a_hold(const GuestEvent& event) {
  return event.is_outage() || event.kind == Kind::kCrash || event.kind == Kind::kRecover;
}

auto order_of(const GuestEvent& event) { return std::tuple(event.at, event.cued); }

// In time order, so that runs which differ only later give their earlier ones the same numbers.
void renumber_holds(std::vector<GuestAction>& actions) {
  std::map<uint32_t, uint32_t> numbers;
  for (GuestAction& action : actions) {
    if (is_a_hold(action.event) && action.event.value != 0) {
      action.event.value = numbers.try_emplace(action.event.value, numbers.size() + 1).first->second;
    }
  }
}

// Takes one guest's events in order.
class EventList {
 public:
  // For every event, before any is added.
  void expect(const GuestEvent& event) {
    depends_on_the_run_ |= is_a_hold(event) && (event.pick != kNoPick || event.cued);
    if (event.kind == Kind::kCrash) {
      first_crash_ = std::min(first_crash_, event.cued ? kStart : event.at);
    }
    may_be_killed_ |= event.kind == Kind::kKill;
    may_be_paused_ |= event.kind == Kind::kPause;
  }

  // Returns whether it may have an effect.
  bool add(GuestEvent event, std::vector<GuestEvent>& events) {
    if (event.kind == Kind::kRenew) {
      events.push_back(event);
      return depends_on_the_run_ ? may_be_killed_ : holds_.is_off();
    }
    if (!event.is_outage()) {
      const bool has_effect = !is_a_hold(event) || depends_on_the_run_ || holds_.apply(event);
      // A crash of a guest that is off may outlast that.
      if (has_effect || event.ends_one || event.kind == Kind::kCrash) {
        events.push_back(event);
      }
      return has_effect;
    }
    bool has_effect = depends_on_the_run_ ? may_undo_something(event) : holds_.apply(event);
    if (has_effect) {
      // What is left of merged kills or pauses never overlaps.
      events.push_back(event);
      events.back().value = depends_on_the_run_ ? event.value : 0;
    }
    // A later crash must leave the past as it is, or no run could add one to a saved state.
    if (event.kind == Kind::kStart && !event.ends_one && first_crash_ < kNever &&
        (event.cued || first_crash_ <= event.at)) {
      event.kind = Kind::kRecover;
      has_effect |= add(event, events);
    }
    return has_effect;
  }

 private:
  // One with a pick is for whichever of several guests turns out to need it.
  [[nodiscard]] bool may_undo_something(const GuestEvent& event) const {
    return !event.cued || event.pick != kNoPick ||
           (event.kind == Kind::kStart ? may_be_killed_ : event.kind != Kind::kResume || may_be_paused_);
  }

  Holds holds_;
  bool depends_on_the_run_ = false;
  Instant first_crash_ = kNever;  // None can come sooner.
  bool may_be_killed_ = false;
  bool may_be_paused_ = false;
};

template <class Visit>
void for_each_event(const GuestAction& action, const Scenario& scenario, Visit visit) {
  action.targets.for_each_candidate(scenario, [&](GuestId guest, PickId pick) {
    GuestEvent event = action.event;
    event.pick = pick;
    event.value = action.values.empty() ? event.value : action.values.at(guest);
    visit(guest, event);
  });
}

}  // namespace

void apply_guest_actions(std::vector<GuestAction> actions, Scenario& scenario) {
  std::ranges::stable_sort(actions, {}, [](const GuestAction& action) { return order_of(action.event); });
  renumber_holds(actions);
  std::vector<EventList> lists(scenario.guests.size());
  std::vector<bool> has_drawn_step(scenario.guests.size());
  for (const GuestAction& action : actions) {
    for_each_event(action, scenario, [&](GuestId guest, const GuestEvent& event) { lists[guest].expect(event); });
  }
  for (const GuestAction& action : actions) {
    bool named_any = false;
    bool changed_any = false;
    for_each_event(action, scenario, [&](GuestId id, const GuestEvent& event) {
      Guest& guest = scenario.guests[id];
      if (event.kind == Kind::kSet) {
        if (action.is_drawn && scenario.changes[event.value].sets("clock.offset")) {
          has_drawn_step[id] = true;
        }
        action.written.blame([&] { admit_change(event, scenario, guest, has_drawn_step[id]); });
      }
      named_any = true;
      if (lists[id].add(event, guest.events)) {
        changed_any = true;
      } else if (event.kind == Kind::kKill || event.kind == Kind::kPause) {
        scenario.occurrences[event.occurrence].held_already.push_back(id);
      }
    });
    if (changed_any || action.event.ends_one || !named_any) {
      continue;
    }
    if (action.event.kind == Kind::kStart) {
      action.written.fail(
          "it has not been killed at that time; to begin late, give the guest or process a 'start', or an 'after'");
    }
    if (action.event.kind == Kind::kRenew) {
      action.written.fail(
          "it has not been killed at that time, and only a guest that is off can get an image, a command or a disk");
    }
    if (action.event.kind == Kind::kResume) {
      action.written.fail("it is not paused at that time");
    }
  }
  for (Guest& guest : scenario.guests) {
    std::ranges::stable_sort(guest.events, {}, order_of);
  }
}

}  // namespace simclock::scenario

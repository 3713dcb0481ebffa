#include "events/picks.h"

#include <algorithm>

namespace simclock::events {

std::vector<std::vector<PickId>> picks_by_watch(const scenario::Scenario& scenario) {
  std::vector<std::vector<PickId>> by_watch(scenario.watches.size());
  for (PickId pick = 0; pick < scenario.picks.size(); ++pick) {
    by_watch[scenario.picks[pick].watch].push_back(pick);
  }
  for (std::vector<PickId>& picks : by_watch) {
    std::ranges::stable_sort(picks, {}, [&](PickId pick) { return scenario.picks[pick].at; });
  }
  return by_watch;
}

Picks::Picks(const scenario::Scenario& scenario, LastSighting last_sighting)
    : last_sighting_(std::move(last_sighting)),
      earlier_(scenario.picks.size(), scenario::kNoPick),
      decided_(scenario.picks.size()) {
  for (const std::vector<PickId>& picks : picks_by_watch(scenario)) {
    for (size_t index = 1; index < picks.size(); ++index) {
      earlier_[picks[index]] = picks[index - 1];
    }
  }
}

std::optional<GuestId> Picks::guest_of(PickId pick) const {
  if (!decided_[pick]) {
    LineSighting last;
    PickId next = pick;
    for (; next != scenario::kNoPick && !decided_[next] && last == LineSighting{}; next = earlier_[next]) {
      last = last_sighting_(next);
    }
    decided_[pick] = last == LineSighting{} && next != scenario::kNoPick ? decided_[next] : last;
  }
  const LineSighting last = decided_[pick].value_or(LineSighting{});
  return last == LineSighting{} ? std::nullopt : std::optional(static_cast<GuestId>(last.guest_plus_one - 1));
}

}  // namespace simclock::events

#include "events/decisions.h"

#include <algorithm>
#include <tuple>

namespace simclock::events {

std::vector<std::vector<PickId>> picks_by_watch(const scenario::Scenario& scenario) {
  std::vector<std::vector<PickId>> by_watch(scenario.watches.size());
  for (PickId pick = 0; pick < scenario.picks.size(); ++pick) {
    by_watch[scenario.picks[pick].watch].push_back(pick);
  }
  for (std::vector<PickId>& picks : by_watch) {
    std::ranges::stable_sort(picks, {},
                             [&](PickId pick) { return std::tie(scenario.picks[pick].at, scenario.picks[pick].cued); });
  }
  return by_watch;
}

Decisions::Decisions(const scenario::Scenario& scenario, NewsReader read)
    : read_(std::move(read)),
      time_to_fall_(time_to_fall(scenario)),
      first_pick_topic_(scenario.signs.size()),
      picks_(scenario.picks),
      earlier_(picks_.size(), scenario::kNoPick),
      decided_(picks_.size()) {
  for (const scenario::Cue& cue : scenario.cues) {
    open_cues_.push_back(cues_.size());
    cues_.push_back({.missing = cue.signs,
                     .last_sign = kStart - time_to_fall_,
                     .is_raced_for = cue.signs.size() == 1 &&
                                     scenario.signs[cue.signs.front()].kind == scenario::Sign::Kind::kPrinted});
  }
  for (const std::vector<PickId>& picks : picks_by_watch(scenario)) {
    for (size_t index = 1; index < picks.size(); ++index) {
      earlier_[picks[index]] = picks[index - 1];
    }
  }
}

std::vector<CueId> Decisions::refresh() {
  std::vector<CueId> changed;
  for (const CueId id : open_cues_) {
    CueState& cue = cues_[id];
    Instant last = cue.last_sign;
    while (!cue.missing.empty()) {
      last = std::max(cue.last_sign, instant_of_sign(cue.missing.back()));
      if (last == kNever || cue.is_raced_for) {
        break;
      }
      cue.last_sign = last;
      cue.missing.pop_back();
    }
    if (last != kNever && last + time_to_fall_ < cue.at) {
      cue.at = last + time_to_fall_;
      changed.push_back(id);
      ++version_;
    }
  }
  std::erase_if(open_cues_, [&](CueId id) { return cues_[id].missing.empty(); });
  return changed;
}

std::optional<GuestId> Decisions::guest_of(PickId pick) const {
  if (!decided_[pick]) {
    Sighting last;
    PickId next = pick;
    for (; next != scenario::kNoPick && !decided_[next] && last == Sighting{}; next = earlier_[next]) {
      last = read_(first_pick_topic_ + next);
    }
    decided_[pick] = last == Sighting{} && next != scenario::kNoPick ? decided_[next] : last;
  }
  const Sighting last = decided_[pick].value_or(Sighting{});
  return last == Sighting{} ? std::nullopt : std::optional(static_cast<GuestId>(last.guest_plus_one - 1));
}

bool Decisions::is_called_off(PickId pick) const {
  const PickId first = picks_[pick].first_of_event;
  for (PickId each = first; each < picks_.size() && picks_[each].first_of_event == first; ++each) {
    if (!guest_of(each)) {
      return true;
    }
  }
  return false;
}

bool Decisions::hits(PickId pick, GuestId guest) const {
  for (PickId earlier = picks_[pick].first_of_event; earlier < pick; ++earlier) {
    if (guest_of(earlier) == guest) {
      return false;
    }
  }
  return (guest_of(pick) == guest || std::ranges::binary_search(picks_[pick].named, guest)) && !is_called_off(pick);
}

}  // namespace simclock::events

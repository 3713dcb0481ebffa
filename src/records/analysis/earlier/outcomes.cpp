#include "records/analysis/earlier/outcomes.h"

#include <map>

#include "events/timeline.h"
#include "records/store/run_description.h"

namespace simclock::records::earlier {

using scenario::GuestEvent;
using Kind = GuestEvent::Kind;

void presume_outcomes(const SavedRun& run, const Misses& misses, History& history) {
  const scenario::Scenario& scenario = run.scenario;
  std::vector<events::Timeline> timelines(scenario.guests.size());
  for (scenario::PickId pick = 0; pick < scenario.picks.size(); ++pick) {
    if (const auto guest = history.decisions.guest_of(pick)) {
      timelines[*guest].note_picked(pick);
    }
  }
  for (GuestId id = 0; id < scenario.guests.size(); ++id) {
    const scenario::Guest& guest = scenario.guests[id];
    timelines[id].hear_cues(guest, history.decisions, run.manifest.limit());
    while (timelines[id].next_at(guest) < run.manifest.limit()) {
      if (const auto turn = timelines[id].take_turn(guest)) {
        history.outcomes.push_back({id, turn->event, turn->outcome});
      }
    }
  }
  // A VM notes a miss some time after the event.
  for (const auto& miss : misses) {
    const auto last = std::find_if(history.outcomes.rbegin(), history.outcomes.rend(), [&](const PastOutcome& past) {
      const auto& [guest, files, at] = miss;
      return past.guest == guest && past.event.kind == Kind::kCorrupt && past.event.at <= at &&
             scenario.corruptions[past.event.value].files == files;
    });
    if (last != history.outcomes.rend()) {
      last->outcome = events::Outcome::kNoData;
    }
  }
}

void presume_occurrences(const scenario::Scenario& scenario, History& history) {
  std::vector<scenario::Occurrence>& all = history.occurrences;
  std::map<std::tuple<Instant, scenario::Cued, Kind>, uint32_t> numbers;
  const auto number = [&](const GuestEvent& event) {
    // The first releases did not say which starts and resumes end a `for`.
    if (std::ranges::count(
            std::array{Kind::kStart, Kind::kResume, Kind::kUnset, Kind::kRecover, Kind::kRelease, Kind::kMove},
            event.kind) > 0) {
      return scenario::kNoOccurrence;
    }
    const Instant at = event.cued ? kNever : event.at;
    const auto [known, is_new] = numbers.try_emplace({at, event.cued, event.kind}, all.size());
    if (is_new) {
      all.push_back({at, event.cued, kGuestEventNames.at(static_cast<size_t>(event.kind))});
    }
    std::vector<scenario::PickId>& picks = all[known->second].picks;
    if (event.pick != scenario::kNoPick && std::ranges::count(picks, event.pick) == 0) {
      picks.push_back(event.pick);
    }
    return known->second;
  };
  for (const scenario::Guest& guest : scenario.guests) {
    std::ranges::for_each(guest.events, number);
  }
  for (PastOutcome& past : history.outcomes) {
    past.event.occurrence = number(past.event);
  }
  const scenario::Network& network = scenario.network;
  for (const scenario::Partition& partition : network.partitions) {
    all.push_back({partition.from, partition.cued, "partition"});
    for (const auto& [pick, side] : partition.picked) {
      all.back().picks.push_back(pick);
    }
  }
  std::set<std::pair<Instant, scenario::Cued>> link_faults;
  for (const scenario::LinkChange& change : network.changes) {
    if (change.at != kNever && network.specs[change.spec] != network.specs[network.links[change.link].spec]) {
      link_faults.insert({change.at, {}});
    }
  }
  for (const scenario::CuedLinks::Track& track : network.cued_links.tracks) {
    if (track.cue != scenario::kNoCue && !track.steps.empty()) {
      link_faults.insert({kNever, {track.cue, track.steps.front()}});
    }
  }
  for (const auto& [at, cued] : link_faults) {
    all.push_back({at, cued, "link"});
  }
}

}  // namespace simclock::records::earlier

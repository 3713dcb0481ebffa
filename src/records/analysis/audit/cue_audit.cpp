#include "records/analysis/audit/cue_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "events/timeline.h"
#include "records/analysis/history.h"
#include "records/analysis/text.h"

namespace simclock::records {
namespace {

// A guest that fails may take no further event, and the run then ends well within this.
constexpr Duration kLastStretch = 2 * scenario::kEndDelay;

// The others are noted only once something has come of them, which may be never.
bool is_sure_to_be_noted(const scenario::GuestEvent& event, const scenario::Guest& guest) {
  using Kind = scenario::GuestEvent::Kind;
  return event.kind == Kind::kExec ? std::ranges::count(guest.events, Kind::kPause, &scenario::GuestEvent::kind) == 0
                                   : event.kind != Kind::kCorrupt;
}

}  // namespace

void check_cues(const SavedRun& run, Findings& findings) {
  if (run.scenario.cues.empty() || !run.manifest.complete || run.segment_version() < kVersionWithTimedDrops) {
    return;
  }
  const History history = history_of(run);
  std::set<std::pair<GuestId, scenario::CueId>> accounted_for;
  for (const PastOutcome& past : history.outcomes) {
    accounted_for.emplace(past.guest, past.event.cued.cue);
  }
  for (GuestId id = 0; id < run.guest_count(); ++id) {
    const scenario::Guest& guest = run.scenario.guests[id];
    for (const scenario::GuestEvent& event : events::cued_events(guest)) {
      const Instant at = history.decisions.instant_of(event.at, event.cued);
      if (at < run.manifest.run_end - kLastStretch && !accounted_for.contains({id, event.cued.cue}) &&
          (event.pick == scenario::kNoPick || history.decisions.hits(event.pick, id)) &&
          is_sure_to_be_noted(event, guest)) {
        accounted_for.emplace(id, event.cued.cue);
        findings.fail(Check::kWhole, fmt::format("{} never had its event at {} s, which waited for {}", guest.name,
                                                 seconds_text(at), run.scenario.cues[event.cued.cue].text));
      }
    }
  }
}

}  // namespace simclock::records

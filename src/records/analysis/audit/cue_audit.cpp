#include "records/analysis/audit/cue_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "events/timeline.h"
#include "records/analysis/history.h"
#include "records/analysis/journeys.h"
#include "records/analysis/summary.h"
#include "records/analysis/text.h"

namespace simclock::records {
namespace {

using Kind = scenario::GuestEvent::Kind;

// A guest that fails may take no further event, and the run then ends well within this. It is also ample time for the
// command of an `exec` to start.
constexpr Duration kLastStretch = 2 * scenario::kEndDelay;

bool may_have_failed(const SavedRun& run) try {
  return read_summary(run.folder).status != "completed";
} catch (const std::runtime_error&) {
  return true;  // The summary has a check of its own.
}

// An `exec` is noted only as its command starts, or can no longer start. A pause puts that off.
bool has_had_time_to_start(Instant due, GuestId guest, const History& history, Instant end) {
  bool is_paused = false;
  const std::span outcomes(std::ranges::lower_bound(history.outcomes, guest, {}, &PastOutcome::guest),
                           std::ranges::upper_bound(history.outcomes, guest, {}, &PastOutcome::guest));
  for (const PastOutcome& past : outcomes) {
    if (past.outcome != events::Outcome::kApplied || !past.event.is_outage()) {
      continue;
    }
    if (!is_paused && due + kLastStretch < past.event.at) {
      return true;
    }
    due = is_paused ? std::max(due, past.event.at) : due;
    is_paused = past.event.kind == Kind::kPause;
  }
  return !is_paused && due + kLastStretch < end;
}

void check_guests_events(const SavedRun& run, const History& history, Findings& findings) {
  const Instant end = run.manifest.run_end - (may_have_failed(run) ? kLastStretch : 0ns);
  for (GuestId id = 0; id < run.guest_count(); ++id) {
    const scenario::Guest& guest = run.scenario.guests[id];
    for (const scenario::GuestEvent& event : events::cued_events(guest)) {
      const Instant at = history.decisions.instant_of(event.at, event.cued);
      if (at < end && !history.noted.contains({id, event.cued.cue, events::EventPlace::of(event, guest).rank}) &&
          (event.pick == scenario::kNoPick || history.decisions.hits(event.pick, id)) &&
          (event.kind != Kind::kExec || has_had_time_to_start(at, id, history, end))) {
        findings.fail(Check::kWhole, fmt::format("{} never had its event at {} s, which waited for {}", guest.name,
                                                 seconds_text(at), run.scenario.cues[event.cued.cue].text));
      }
    }
  }
}

// No guest notes these. But if one was lost and that mattered, some packet's fate is not what a replay gives.
void check_networks_events(const SavedRun& run, const History& history, Findings& findings) {
  Instant first = kNever;
  for (const scenario::Occurrence& event : run.scenario.occurrences) {
    if (event.cued && (event.action == "link" || event.action == "router" || event.action == "partition")) {
      first = std::min(first, history.decisions.instant_of(event.at, event.cued));
    }
  }
  if (first >= run.manifest.run_end || run.scenario.trace == scenario::TraceLevel::kOff ||
      run.segment_version() < kVersionWithFileNumbers) {
    return;
  }
  for_each_journey(run, {.from = start_of(std::max<int64_t>(interval_of(first) - run.manifest.lag, 0))},
                   [&](const Journey& journey) {
                     if (!journey.matches_trace) {
                       findings.fail(
                           Check::kWhole,
                           fmt::format("the network's events do not explain what became of {}'s packet at {} s",
                                       run.name_of(journey.packet.source), seconds_text(journey.packet.sent)));
                     }
                   });
}

}  // namespace

void check_cues(const SavedRun& run, Findings& findings) {
  if (run.scenario.cues.empty() || !run.manifest.complete || run.segment_version() < kVersionWithTimedDrops) {
    return;
  }
  const History history = history_of(run);
  check_guests_events(run, history, findings);
  check_networks_events(run, history, findings);
}

}  // namespace simclock::records

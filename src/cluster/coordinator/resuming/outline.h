#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "events/decisions.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

// All that a run's state depends on, by the instant from which it does. It is small enough to keep for every run of a
// study. Sorted, those that have the longest past in common are neighbours.
class ScenarioOutline {
 public:
  // When each cue falls at the earliest.
  using Cues = std::span<const Instant>;

  explicit ScenarioOutline(const scenario::Scenario& scenario);

  // `cpu: measured` does not repeat.
  [[nodiscard]] bool can_share() const { return !tracks_.empty(); }

  // The last instant at which a checkpoint of either run should serve the other too, however full the queues, or
  // kStart. Events with a `when` may bring that forward: to so long after each of these cues.
  [[nodiscard]] Instant common_until(const ScenarioOutline& other) const;
  [[nodiscard]] std::map<scenario::CueId, Duration> common_after_cues(const ScenarioOutline& other) const;
  // The same for any run that lacks some of this one's events, or has them later.
  [[nodiscard]] Instant calm_until(Cues cues) const;

  // Whether the two say the same of all that comes before `at`.
  [[nodiscard]] bool has_past_of(const ScenarioOutline& other, Instant at, Cues cues) const;
  // Whether a checkpoint that has been taken serves both, given how far ahead it had looked.
  [[nodiscard]] bool agrees_until(const ScenarioOutline& other, Instant foreseen_until, Cues cues = {}) const;

  auto operator<=>(const ScenarioOutline&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.

  struct Step {
    Duration after{};  // Its cue, or the start.
    uint64_t meaning = 0;
    uint64_t numbering = 0;  // What the state calls it, which other events may shift.
    Duration foresight{};    // How far past a checkpoint its state may reach, on the links as they were before it.
    // It may find nothing to do, so whether a scenario has it can depend on later events.
    bool is_idle = false;
    bool is_command = false;  // No event, but the first start of a process.

    auto operator<=>(const Step&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };
  // By cue, with kNoCue for the start. Each is in time order.
  using Tracks = std::map<scenario::CueId, std::vector<Step>, std::greater<>>;

 private:
  // Of each track that differs, the first step that only one of the two has.
  [[nodiscard]] std::map<scenario::CueId, Step> partings(const Tracks& others, bool minds_numbering) const;

  uint64_t setting_ = 0;   // All but the events.
  uint64_t envelope_ = 0;  // What events to come do to the state from the start.
  Tracks tracks_;
  Instant end_;
  Duration slack_;
};

// kNever for one that has not fallen.
std::vector<Instant> instants_of_cues(const scenario::Scenario& scenario, const events::Decisions& decisions);

}  // namespace simclock::cluster

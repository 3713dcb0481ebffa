#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::cluster {

// All that a run's state depends on, by the instant from which it does. It is small enough to keep for every run of a
// study. Sorted, those that have the longest past in common are neighbours.
class ScenarioOutline {
 public:
  explicit ScenarioOutline(const scenario::Scenario& scenario);

  // The last instant at which a checkpoint of either run should serve the other too, however full the queues, or
  // kStart.
  [[nodiscard]] Instant common_until(const ScenarioOutline& other) const;
  // Whether a checkpoint that has been taken does, given how far ahead it had followed its packets.
  [[nodiscard]] bool agrees_until(const ScenarioOutline& other, Instant foreseen_until) const;

  auto operator<=>(const ScenarioOutline&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.

  struct Step {
    Instant at;
    uint64_t hash = 0;
    Duration foresight{};  // How far past a checkpoint its state may reach, on the links as they have been so far.

    auto operator<=>(const Step&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };

 private:
  // In time order. The first stands for all that counts from the start. Empty if the run can share nothing.
  std::vector<Step> steps_;
  Duration slack_;
};

}  // namespace simclock::cluster

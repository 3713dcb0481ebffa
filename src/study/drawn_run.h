#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "scenario/document/node.h"
#include "scenario/scenario.h"
#include "study/simpler_events.h"

namespace simclock::study {

// Throws InputError if the folder holds a study, and not one run.
void refuse_study(const std::filesystem::path& results);

// The `events` of a run as they were drawn, as YAML. Throws InputError.
std::string drawn_events(const std::filesystem::path& results);

// Scenario::as_drawn, after scenario::add_reseed.
std::string with_reseed(const std::string& drawn, Duration at, uint64_t seed);

// A run's scenario as it was drawn, from which to write it with other events. It names no guest's `host`.
class DrawnRun {
 public:
  // Throws InputError.
  explicit DrawnRun(const std::filesystem::path& results);

  [[nodiscard]] const Schedule& events() const { return events_; }
  [[nodiscard]] uint64_t seed() const;

  [[nodiscard]] std::string text_with(Schedule events, std::optional<uint64_t> seed = std::nullopt) const;
  // For a file of that name, which need not say where the scenario's files are if it lies beside them.
  [[nodiscard]] std::string text_for(const std::filesystem::path& file, Schedule events) const;

  // Throws InputError, also if the scenario's files have gone.
  [[nodiscard]] scenario::Scenario load(const std::string& text) const;
  // Nothing if it would be refused, as when a `start` has lost its `kill`, or a check the only `exec` that reports.
  [[nodiscard]] std::optional<std::string> if_valid(std::string text) const;

 private:
  std::filesystem::path results_;
  scenario::DocumentNode root_;  // With no events.
  Schedule events_;
};

}  // namespace simclock::study

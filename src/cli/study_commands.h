#pragma once

// What `run`, `resume`, `status` and `report` do for a study.

#include <filesystem>
#include <functional>
#include <vector>

#include "cli/options.h"
#include "study/study.h"

namespace simclock::cli {

// --vary and --seeds.
struct StudyOptions {
  std::vector<study::Axis> varied;
  std::optional<study::Axis> seeds;

  void add_to(CLI::App& run_command);
  // Empty for a single run.
  [[nodiscard]] std::vector<study::Axis> axes() const;
};

// The scenario's flags for the first run.
ScenarioOptions at_first_point(ScenarioOptions options, const std::vector<study::Axis>& axes);

// Each run is given the flags that `run_command` was. Throws InputError if any value would be refused.
study::Study plan_study(const CLI::App& run_command, const ScenarioOptions& options, const ClusterOptions& hosts,
                        const std::vector<study::Axis>& axes);

// Both throw CommandFailed unless every run that they were about completed.
// `interrupts` is how often the user has asked to stop.
void start_study(study::Study study, const std::filesystem::path& folder, const std::function<int()>& interrupts);
void resume_study(const study::Study& study, const std::filesystem::path& folder,
                  const std::function<int()>& interrupts);

void print_study_status(const study::Study& study, const std::filesystem::path& folder);

}  // namespace simclock::cli

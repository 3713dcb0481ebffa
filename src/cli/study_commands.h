#pragma once

// What `run`, `resume`, `status` and `report` do for a study.

#include <filesystem>
#include <functional>
#include <vector>

#include "cli/options.h"
#include "cluster/coordinator/gathering/sighting_comparison.h"
#include "study/inputs.h"
#include "study/study.h"

namespace simclock::cli {

// --vary, --seeds, --jobs and --stop-on-failure.
struct StudyOptions {
  std::vector<study::Axis> varied;
  std::optional<study::Axis> seeds;
  uint32_t jobs = 0;
  bool stops_on_failure = false;

  void add_to(CLI::App& run_command);
  // Empty for a single run.
  [[nodiscard]] std::vector<study::Axis> axes() const;
};

// The scenario's flags for the first run.
ScenarioOptions at_first_point(ScenarioOptions options, const std::vector<study::Axis>& axes);

struct PlannedStudy {
  study::Study study;
  scenario::InputsRead inputs;  // As far as they are known before each run has loaded its scenario.
  study::Inputs::Hashes files_of_hosts;
};

// Each run is given the flags that `run_command` was. Throws InputError if any value would be refused.
PlannedStudy plan_study(const CLI::App& run_command, const ScenarioOptions& options, const ClusterOptions& hosts,
                        const std::vector<study::Axis>& axes, const std::filesystem::path& folder);

// Both throw CommandFailed unless every run that they were about completed.
// `interrupts` is how often the user has asked to stop.
void start_study(PlannedStudy planned, const std::filesystem::path& folder, const std::function<int()>& interrupts);
void resume_study(const std::filesystem::path& folder, const std::function<int()>& interrupts);

// For a run that no study has started. Throws InputError if `results` is a study's folder, or that of one of its runs.
void keep_out_of_studies(const std::filesystem::path& results);

// For a run that a study has started. Throws InputError if another of its runs has found one of these to be different.
void enter_in_study(const std::filesystem::path& folder, const std::filesystem::path& scenario_file,
                    const scenario::InputsRead& inputs, const study::Inputs::Hashes& files_of_hosts,
                    const study::Inputs::Hashes& traits);

// For loading the scenario of the study in that folder, which is empty if there is none.
scenario::InputLog input_log_for(const std::filesystem::path& study_folder);

// Those that this run must agree with about its hosts' files. `is_of_study` if a study has started it.
cluster::OtherRuns other_runs_of(const std::filesystem::path& results, bool is_of_study);

void print_study_status(const study::Study& study, const std::filesystem::path& folder);

}  // namespace simclock::cli

#pragma once

#include <filesystem>

#include "cli/options.h"
#include "cluster/coordinator/commands/commands.h"

namespace simclock::cli {

// The flags of `run` that save a state, or go on from one. They gain the time before the state's instant in each later
// run. They are off because only the user, or a study, knows which runs begin alike. See
// journal/decisions/study/shared-warm-ups.md.
class StateOptions {
 public:
  void add_to(CLI::App& run_command);

  // Empty unless a state is to be saved.
  [[nodiscard]] const std::filesystem::path& folder() const { return save_; }

  // Throws InputError.
  void prepare(scenario::Scenario& scenario, const std::filesystem::path& results, bool is_study) const;
  [[nodiscard]] Instant stop_at() const;
  void apply(cluster::Invocation& invocation) const;

 private:
  Duration until_{};
  std::filesystem::path save_;
  std::filesystem::path from_;
  std::filesystem::path warm_up_;  // As `from_`, but a study has chosen it, and may have been wrong.
};

// Once a run holds its state, this puts that where --save said, if that is another folder.
void deliver_state(cluster::Summary summary, const std::filesystem::path& results);

}  // namespace simclock::cli

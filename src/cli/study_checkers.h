#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "study/study.h"

namespace simclock::cli {

// Sees to it that the same commands have judged all of a study's runs. Nothing tells what a command reads, so no
// verdict of an earlier command's is kept. See journal/decisions/verdict/verdicts-and-their-inputs.md.
class StudyCheckers {
 public:
  using Time = std::pair<time_t, int64_t>;
  using ChangeTimes = std::map<std::string, Time>;

  // `old_scenario_file` is where the study's earlier runs had it.
  StudyCheckers(const study::Study& study, std::filesystem::path folder, const std::filesystem::path& old_scenario_file,
                std::function<int()> interrupts);

  // Runs the commands of all runs that have ended. Throws, and changes nothing, if one's folder is no longer whole.
  void judge_again() const;
  // The same, if a file near a checker, and so perhaps a part of it, may have come, gone or changed since this was
  // made.
  void judge_again_if_changed() const;

 private:
  // Nothing if there are too many.
  [[nodiscard]] std::optional<ChangeTimes> look_at_files() const;
  // Of the files that were there when the verdicts were last taken back.
  [[nodiscard]] Time last_removal() const;
  void note_watched_files() const;
  // A verdict from after `last_change` was made by the checker as it is now, for all that we can see.
  void judge_all(Time last_change) const;
  void take_verdicts_back(const std::filesystem::path& results, Time last_change) const;

  const study::Study& study_;
  std::filesystem::path folder_;
  std::filesystem::path old_home_;
  std::filesystem::path home_;
  std::function<int()> interrupts_;
  std::optional<ChangeTimes> changed_at_;
};

}  // namespace simclock::cli

#pragma once

// What makes many short runs on one machine cheap.

#include <filesystem>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "study/study.h"

namespace simclock::study {

// For a run that shares programs and their translations with others through that folder, and syncs nothing until then.
std::vector<std::string> environment_of_branch(const std::filesystem::path& folder, bool is_warm_up,
                                               WallTime syncs_from);

// Before and after such runs, since that code is only for them.
void remove_shared_code(const std::filesystem::path& folder);

// Syncs the folders of a study's runs for them, many at a time. A run counts only once its first sync has succeeded.
// Until then a file lists it.
class LateSyncs {
 public:
  LateSyncs(std::filesystem::path folder, const std::vector<std::string>& runs);

  // Call it first, with the study locked. Nothing shows whether a sync has failed for a run that an earlier
  // command has left listed. So what the disk lacks of it is written again, and it is removed unless it is then whole.
  static void recover(const Study& study, const std::filesystem::path& folder);

  // Gives the time from which the run must sync for itself.
  WallTime begin(const std::string& run);
  void end(const std::string& run);
  // Call it often.
  void tick();
  // Once no run is under way.
  void finish();

 private:
  [[nodiscard]] std::string listing() const;

  std::filesystem::path folder_;
  std::map<std::string, WallTime> unsynced_;  // With the time after which it leaves nothing more unsynced.
  std::future<std::vector<std::string>> synced_;
  WallTime next_round_ = WallClock::now();
};

}  // namespace simclock::study

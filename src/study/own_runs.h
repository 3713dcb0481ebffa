#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cluster/results/documents.h"
#include "study/study.h"

namespace simclock::study {

// A study's folder may also hold runs of the user's, and copies of its own under other names.
struct OwnRuns {
  std::map<std::filesystem::path, cluster::Summary> runs;  // With its warm-ups, and the tries that it has set aside.
  std::vector<std::filesystem::path> of_others;
  std::map<std::filesystem::path, std::string> in_doubt;  // With the reason.
};

OwnRuns find_own_runs(const Study& study, const std::filesystem::path& folder);

}  // namespace simclock::study

#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/results/documents.h"
#include "scenario/scenario.h"

namespace simclock::study {

// What `judge` has made of a study's runs by other metrics and checks. Their folders know nothing of it.
struct SecondLook {
  struct Run {
    cluster::Summary summary;
    std::vector<scenario::Metric> metrics;
    std::string command;  // That judges it alone.
  };

  std::vector<std::string> metrics;
  std::map<std::string, Run> runs;  // By folder: all that have a summary.

  [[nodiscard]] const Run* find(const std::string& folder) const {
    const auto found = runs.find(folder);
    return found == runs.end() ? nullptr : &found->second;
  }
};

}  // namespace simclock::study

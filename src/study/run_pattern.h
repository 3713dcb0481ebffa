#pragma once

#include <filesystem>
#include <vector>

#include "cluster/results/documents.h"
#include "engine/planner.h"
#include "study/last_runs.h"

namespace simclock::study {

// A run that has completed, as a guide to how long others of the same scenario take.
class RunPattern {
 public:
  // `hosts` are those that a run might be spread over.
  RunPattern(const std::filesystem::path& results, const engine::PlanRequest& hosts);

  [[nodiscard]] double seconds() const { return progress_.back().wall_seconds; }
  // How much faster a run is on one host, on two, and so on, for as long as more hosts gain.
  [[nodiscard]] const std::vector<double>& speedups() const { return speedups_; }
  // For a run that has come this far, on hosts whose runs were expected to take `expected` seconds.
  [[nodiscard]] LaneOutlook outlook_of(const cluster::ProgressLine& now, double expected) const;

 private:
  std::vector<cluster::ProgressLine> progress_;
  std::vector<double> speedups_{1};
};

}  // namespace simclock::study

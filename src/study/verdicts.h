#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cluster/results/documents.h"
#include "report/study_report.h"
#include "study/study.h"

namespace simclock::study {

// What the checks have made of a study's runs, and of the study as a whole.
class Verdicts {
 public:
  // Reads the summaries of those that have begun, in this order.
  Verdicts(const Study& study, const std::vector<Point>& points, const std::filesystem::path& folder);

  [[nodiscard]] bool has_checks() const { return !checks_.empty(); }
  [[nodiscard]] size_t unjudged() const { return completion_.unjudged.size(); }
  [[nodiscard]] std::string open_shortfall() const;
  // Whether the study passes, unless it is in doubt as a whole.
  [[nodiscard]] bool have_all_passed() const { return unjudged() == 0 && failures_of_runs().empty(); }
  // By check, after the runs that failed of themselves. Those that are inconclusive come last.
  [[nodiscard]] std::vector<report::StudyFailure> failures() const;
  // A test suite for each check, with a case for each run.
  [[nodiscard]] std::string junit() const;

 private:
  struct Check {
    std::vector<std::string> passed;  // The runs' names.
    std::vector<report::StudyFailure::Run> failed;
    std::vector<report::StudyFailure::Run> inconclusive;
    std::vector<std::string> unjudged;  // Runs that have not begun, or not ended.
    std::optional<records::Assertions> assertions;

    // What no run has supplied. Empty if nothing, or if a run that is yet to end, or went unheard, may have had it.
    [[nodiscard]] std::string shortfall() const;
    [[nodiscard]] std::string as_suite(const std::string& name) const;
  };

  [[nodiscard]] std::vector<report::StudyFailure> failures_of_runs() const;

  std::string doubt_;
  Check completion_;
  std::map<std::string, Check> checks_;
};

}  // namespace simclock::study

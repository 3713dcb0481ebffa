#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace simclock::report {

// The runs that failed in one way.
struct StudyFailure {
  struct Run {
    std::string name;
    std::string folder;
    std::string detail;
    std::string command;  // That repeats it.
  };

  std::string title;
  std::string detail;  // If the study as a whole has failed so.
  std::vector<Run> runs;
  bool is_inconclusive = false;  // They did not fail, but could not be judged.

  [[nodiscard]] const char* verdict() const { return is_inconclusive ? "inconclusive" : "failed"; }
};

// The columns are the varied keys, what every run has (its status and any verdict first), the metrics, how many of its
// events did not happen, and its folder.
struct StudyTable {
  using Row = std::vector<std::string>;

  Row heading;
  size_t keys = 0;
  size_t metrics = 0;
  std::vector<Row> rows;
  size_t unjudged = 0;         // Runs that have not begun, or not ended.
  std::string open_shortfall;  // What assertions lack, and only those runs could supply.
  bool has_checks = false;
  std::vector<StudyFailure> failures;  // Only if it has checks.

  [[nodiscard]] size_t missed_column() const { return heading.size() - 2; }
};

// Writes report.html into a study's folder, and returns its path.
std::filesystem::path write_study_report(const StudyTable& table, const std::filesystem::path& folder);

}  // namespace simclock::report

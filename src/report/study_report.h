#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "report/intervals.h"
#include "scenario/scenario.h"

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

// The runs that differ only in their seeds. Those in which an event was missed are another experiment, and so a group
// of their own.
struct StudyGroup {
  std::vector<std::string> values;  // Of the varied keys that are no seeds.
  bool missed_an_event = false;
  size_t runs = 0;
  std::vector<size_t> completed;         // Their rows, in the order of their seeds.
  std::map<size_t, Estimate> estimates;  // By column, over those of them that have a figure there.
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
  std::string junit;
  std::vector<StudyGroup> groups;
  // By folder, for the runs that are judged by other metrics than their own.
  std::map<std::string, std::vector<scenario::Metric>> other_metrics;

  [[nodiscard]] size_t first_figure_column() const { return keys + (has_checks ? 3 : 1); }
  [[nodiscard]] size_t digest_column() const { return first_metric_column() - 1; }
  [[nodiscard]] size_t first_metric_column() const { return missed_column() - metrics; }
  [[nodiscard]] size_t missed_column() const { return heading.size() - 2; }
};

// Writes report.html into `out`, and returns its path. The runs are in `folder`.
std::filesystem::path write_study_report(const StudyTable& table, const std::filesystem::path& folder,
                                         const std::filesystem::path& out);

}  // namespace simclock::report

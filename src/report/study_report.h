#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace simclock::report {

// The columns are the varied keys, what every run has (its status first), the metrics, how many of its events did not
// happen, and its folder.
struct StudyTable {
  using Row = std::vector<std::string>;

  Row heading;
  size_t keys = 0;
  size_t metrics = 0;
  std::vector<Row> rows;

  [[nodiscard]] size_t missed_column() const { return heading.size() - 2; }
};

// Writes report.html into a study's folder, and returns its path.
std::filesystem::path write_study_report(const StudyTable& table, const std::filesystem::path& folder);

}  // namespace simclock::report

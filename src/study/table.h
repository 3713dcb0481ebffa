#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "report/study_report.h"
#include "study/study.h"

namespace simclock::study {

// What a run's summary says of it; "failed" too if its process has gone without saying, and empty if it never began.
std::string status_of(const std::filesystem::path& results);

// Why it failed, if its summary says.
std::string reason_of(const std::filesystem::path& results);

// Empty if it has none.
std::string verdict_of(const std::filesystem::path& results);
std::vector<std::string> warnings_of(const std::filesystem::path& results);

// Whether it has completed, and all its checks have been made.
bool is_done(const std::filesystem::path& results);

// A row for each run that has begun, from its summary.json, in order of the varied keys. Failures come first.
report::StudyTable tabulate(const Study& study, const std::filesystem::path& folder);

// For a terminal.
std::string aligned(const report::StudyTable& table);

// Writes runs.csv and report.html, junit.xml if there are checks, and seeds.csv if only the seed varies. Returns the
// page's path.
std::filesystem::path write_tables(const Study& study, const report::StudyTable& table,
                                   const std::filesystem::path& folder);

}  // namespace simclock::study

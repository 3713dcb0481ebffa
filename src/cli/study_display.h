#pragma once

// What a person sees of a study, beside its tables.

#include <filesystem>
#include <functional>

#include "report/study_report.h"

namespace simclock::cli {

// `shrink` knows only the runs' own checks.
void print_failures(const report::StudyTable& table, const std::filesystem::path& folder, bool are_of_own_checks);

// Nobody reads a thousand logs. The commonest come first. `warnings_of` takes a run's folder within the study's.
void print_warnings_of_runs(const report::StudyTable& table,
                            const std::function<std::vector<std::string>(const std::string&)>& warnings_of);

}  // namespace simclock::cli

#include "cli/study_display.h"

#include <fmt/format.h>

#include <span>

#include "cli/run_display.h"
#include "records/analysis/text.h"

namespace simclock::cli {

void print_failures(const report::StudyTable& table, const std::filesystem::path& folder, bool are_of_own_checks) {
  constexpr size_t kMostRunsShown = 10;
  for (const report::StudyFailure& failure : table.failures) {
    fmt::print("{}:\n", records::harmless(failure.title));
    if (!failure.detail.empty()) {
      fmt::print("  {}\n", records::indented(failure.detail, "  "));
    }
    for (const auto& run : std::span(failure.runs).first(std::min(failure.runs.size(), kMostRunsShown))) {
      fmt::print("  {}: {}\n    {}\n", records::harmless(run.name), records::indented(run.detail, "    "),
                 records::harmless(run.command));
    }
    if (failure.runs.size() > kMostRunsShown) {
      fmt::print("  and {} more\n", failure.runs.size() - kMostRunsShown);
    }
    if (are_of_own_checks && !failure.is_inconclusive && !failure.runs.empty() &&
        std::filesystem::exists(folder / failure.runs.front().folder / "records/scenario.yaml")) {
      fmt::print("  `simclock shrink {} --out smallest.yaml` finds the faults that matter.\n",
                 records::shell_word(folder / failure.runs.front().folder));
    }
    fmt::print("\n");
  }
}

void print_warnings_of_runs(const report::StudyTable& table,
                            const std::function<std::vector<std::string>(const std::string&)>& warnings_of) {
  constexpr size_t kMostShown = 10;
  std::map<std::string, std::vector<std::string>> runs_by_warning;
  for (const report::StudyTable::Row& row : table.rows) {
    for (const std::string& warning : warnings_of(row.back())) {
      runs_by_warning[warning].push_back(row.back());
    }
  }
  std::vector<std::pair<std::string, std::vector<std::string>>> all(runs_by_warning.begin(), runs_by_warning.end());
  std::ranges::stable_sort(all, std::greater{}, [](const auto& each) { return each.second.size(); });
  for (const auto& [warning, runs] : std::span(all).first(std::min(all.size(), kMostShown))) {
    const std::string others = runs.size() > 1 ? " and " + counted(runs.size() - 1, "other run") : "";
    print_warning(fmt::format("in {}{}: {}", runs.front(), others, warning));
  }
  if (all.size() > kMostShown) {
    print_warning(fmt::format("the runs have {}", counted(all.size() - kMostShown, "other warning")));
  }
}

}  // namespace simclock::cli

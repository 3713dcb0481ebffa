#include "cli/completed_runs.h"

#include <fmt/format.h>

#include "cli/run_display.h"
#include "records/analysis/audit/audit.h"
#include "records/analysis/text.h"

namespace simclock::cli {

void require_results_of_completed_run(const std::filesystem::path& results) {
  using records::Check;
  const auto describe = [&](std::string_view problem) {
    return fmt::format(
        "the run has completed, but {0} does not hold its results: {1}\n"
        "`simclock collect {0}` gathers them again from its hosts",
        results.string(), records::harmless(problem));
  };
  records::Audit audit;
  try {
    records::SavedRun run(results);
    audit = records::audit(run);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(describe(error.what()));
  }
  for (const Check check : {Check::kWhole, Check::kSummary}) {
    if (audit[check].problems > 0) {
      throw std::runtime_error(describe(*audit[check].examples.begin()));
    }
  }
  if (audit[Check::kGuestFolders].problems > 0) {
    print_warning(describe(*audit[Check::kGuestFolders].examples.begin()));
  }
}

std::optional<std::string> find_damage(const std::filesystem::path& results) try {
  records::SavedRun run(results);
  const records::Audit audit = records::audit(run);
  for (const records::Check check : {records::Check::kWhole, records::Check::kGuestFolders}) {
    if (audit[check].problems > 0) {
      return *audit[check].examples.begin();
    }
  }
  return run.manifest.complete ? std::nullopt : std::optional("the records stop before the end");
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace simclock::cli

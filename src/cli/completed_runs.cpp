#include "cli/completed_runs.h"

#include <fmt/format.h>

#include "cli/run_display.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/audit/audit.h"
#include "records/analysis/text.h"

namespace simclock::cli {

void require_results_of_completed_run(const std::filesystem::path& results) {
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
  // A check whose command has yet to run fails for a change to guests/, and says so in the summary.
  const std::optional<cluster::Summary> summary = cluster::ResultsFolder(results).summary();
  const bool fails_anyway = summary && !cluster::has_passed(*summary);
  for (const records::Finding& finding : audit.findings) {
    if (finding.problems > 0 && fails_anyway && &finding == &audit[records::Check::kGuestFolders]) {
      print_warning(describe(*finding.examples.begin()));
    } else if (finding.problems > 0) {
      throw std::runtime_error(describe(*finding.examples.begin()));
    }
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

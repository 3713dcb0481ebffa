#include "replay/failing_lines.h"

#include <algorithm>

#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"

namespace simclock::replay {

std::vector<verdict::FailingLine> failing_lines(const std::filesystem::path& results) try {
  const std::optional<cluster::Summary> summary = cluster::ResultsFolder(results).summary();
  if (!summary || !summary->ended || cluster::has_passed(*summary)) {
    return {};
  }
  const records::SavedRun run(results);
  std::vector<verdict::FailingLine> lines;
  const auto add = [&](const std::optional<verdict::FailingLine>& line) { line ? lines.push_back(*line) : void(); };
  add(verdict::failing_line_of(summary->reason, run));
  const cluster::Setup setup =
      cluster::decode_setup(cluster::read_if_there(records::records_folder(results) / cluster::kKeptSetupFile))
          .value_or(cluster::Setup{});
  for (const scenario::Check& check : setup.scenario.checks) {
    const auto made = summary->checks.find(check.name);
    if (made != summary->checks.end() && made->second.outcome == verdict::Outcome::kFailed) {
      add(verdict::failing_line_of(check, setup.scenario, run));
    }
  }
  std::ranges::stable_sort(lines, {}, &verdict::FailingLine::at);
  return lines;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace simclock::replay

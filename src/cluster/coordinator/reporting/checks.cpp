#include "cluster/coordinator/reporting/checks.h"

#include "cluster/coordinator/reporting/account.h"
#include "records/analysis/kept_verdict.h"
#include "verdict/judge.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A command is run once, and an earlier release's verdict stays. Without the hosts' outcome, nothing says whose last
// line is whole.
bool stands(const scenario::Check& check, const Summary& summary, const fs::path& results) {
  const auto made = summary.checks.find(check.name);
  if (made == summary.checks.end() ||
      (check.kind != scenario::Check::Kind::kCommand && !check.is_of_earlier_rule && summary.finished_guests)) {
    return false;
  }
  return made->second.outcome == verdict::Outcome::kPassed ? records::is_kept_as_passed(results, check.name)
                                                           : made->second.way != verdict::kUnfinished;
}

}  // namespace

void describe_checks(Summary& summary, const scenario::Scenario& scenario, const fs::path& results) {
  std::map<std::string, verdict::Finding> checks;
  if (summary.ended && !scenario.checks.empty()) {
    verdict::Judge judge(scenario, results, summary.finished_guests.value_or(std::set<GuestId>{}),
                         guests_undone_at_the_end(summary, scenario));
    for (const scenario::Check& check : scenario.checks) {
      if (stands(check, summary, results)) {
        checks[check.name] = summary.checks.at(check.name);
        continue;
      }
      checks[check.name] = judge.make(check);
      if (check.is_of_earlier_rule) {
        add_warning(summary,
                    "an earlier release made this run, and its verdict is only in the folder that it wrote; this "
                    "verdict is by today's rule, and may differ");
      }
    }
  } else if (summary.status == "failed") {
    for (const scenario::Check& check : scenario.checks) {
      checks[check.name] = {verdict::Outcome::kFailed, verdict::kUnfinished, verdict::kUnfinished};
    }
  }
  summary.checks = std::move(checks);
  describe_verdict(summary, results);
}

void describe_verdict(Summary& summary, const fs::path& results) {
  summary.verdict = verdict_of(summary);
  if (summary.ended && !summary.checks.empty()) {
    records::keep_verdict(results, to_json_text(summary));
  }
}

bool has_pending_checks(const Summary& summary) {
  return std::ranges::any_of(summary.checks, [](const auto& check) { return check.second.pending.has_value(); });
}

}  // namespace simclock::cluster

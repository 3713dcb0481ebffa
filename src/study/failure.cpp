#include "study/failure.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "cluster/coordinator/reporting/checks.h"
#include "records/analysis/text.h"

namespace simclock::study {

Failure::Failure(const cluster::Summary& summary, std::string check, std::string_view verb) : check_(std::move(check)) {
  const auto failed = std::ranges::find_if(summary.checks, [&](const auto& each) {
    return each.second.outcome == verdict::Outcome::kFailed && (check_.empty() || each.first == check_);
  });
  if (!summary.ended || cluster::has_pending_checks(summary)) {
    throw InputError("the run has not reached its end; `simclock resume` goes on with it");
  }
  if (failed == summary.checks.end() && !check_.empty()) {
    throw InputError(fmt::format("the run has no failed check named '{}'", check_));
  }
  if (failed == summary.checks.end() && summary.status == "completed") {
    throw InputError(cluster::has_passed(summary)
                         ? fmt::format("nothing failed in this run, so there is nothing to {}", verb)
                         : fmt::format("the verdict is inconclusive, so there is no failure to {}", verb));
  }
  check_ = failed == summary.checks.end() ? "" : failed->first;
  signs_ = signs_in(summary);
  // One of the broken assertions is enough.
  signs_.resize(std::min<size_t>(signs_.size(), 2));
}

std::string Failure::text() const { return check_.empty() ? "the run fails" : records::harmless(check_) + " fails"; }

bool Failure::is_in(const cluster::Summary& summary) const {
  const std::vector<std::string> signs = signs_in(summary);
  return std::ranges::all_of(signs_, [&](const std::string& sign) { return std::ranges::count(signs, sign) > 0; });
}

bool Failure::is_gone_from(const cluster::Summary& summary) const {
  return check_.empty() ? summary.status == "completed" : summary.checks.at(check_).has_passed();
}

std::vector<std::string> Failure::signs_in(const cluster::Summary& summary) const {
  std::vector<std::string> signs{"reason: " + summary.reason.substr(0, summary.reason.find_first_of(";\n"))};
  const auto found = summary.checks.find(check_);
  if (found == summary.checks.end() || found->second.outcome != verdict::Outcome::kFailed) {
    return signs;
  }
  std::ranges::copy(verdict::ways_of_failing(found->second), std::back_inserter(signs));
  return signs;
}

}  // namespace simclock::study

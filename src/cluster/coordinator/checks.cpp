#include "cluster/coordinator/checks.h"

#include <fmt/format.h>

#include <cmath>

#include "records/analysis/kept_verdict.h"
#include "records/analysis/summary.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using Kind = scenario::Check::Kind;

constexpr const char* kBeforeBound = ", and must be at ";
constexpr const char* kUnreadable = "the assertions are unknown: ";

Summary::Check check_metric(const scenario::Check& check, const Summary& summary, const fs::path& results) {
  const auto found = summary.metrics.find(check.metric);
  if (found == summary.metrics.end() || std::isnan(found->second.value)) {
    return {false, "the metric " + check.metric + kLacksFigure};
  }
  Summary::Figure figure = found->second;
  // As decimals, 0.1 and 0.2 are at most 0.3.
  if (const auto computed = records::computed_metrics(results); computed.contains(check.metric)) {
    figure.value = computed.at(check.metric).as_decimals;
  }
  const long double value = figure.whole.value_or(figure.value);
  const auto bound = [&](const std::string& text) -> long double {
    return figure.whole ? std::strtold(text.c_str(), nullptr) : std::strtod(text.c_str(), nullptr);
  };
  const std::string fact = figure.whole ? fmt::format("{} is {:.0f}", check.metric, value)
                                        : fmt::format("{} is {}", check.metric, figure.value);
  if (!check.at_least.empty() && value < bound(check.at_least)) {
    return {false, fmt::format("{}{}least {}", fact, kBeforeBound, check.at_least)};
  }
  if (!check.at_most.empty() && value > bound(check.at_most)) {
    return {false, fmt::format("{}{}most {}", fact, kBeforeBound, check.at_most)};
  }
  return {true, fact};
}

Summary::Check check_assertions(const scenario::Check& check, bool is_of_study, const fs::path& results) try {
  records::Assertions assertions = records::read_assertions(records::SavedRun(results), check.guests);
  std::vector<std::string> faults = records::violations(assertions);
  if (!is_of_study) {
    std::ranges::copy(records::shortfalls(assertions), std::back_inserter(faults));
  }
  return {faults.empty(), faults.empty() ? "no assertion was broken" : fmt::format("{}", fmt::join(faults, "\n")),
          std::move(assertions)};
} catch (const std::system_error&) {
  throw;  // That is no fault of the experiment's.
} catch (const std::runtime_error& error) {
  return {false, fmt::format("{}{}", kUnreadable, error.what())};
}

}  // namespace

void describe_checks(Summary& summary, const scenario::Scenario& scenario, const fs::path& results) {
  auto earlier = std::exchange(summary.checks, {});
  constexpr const char* kUnfinished = "the run did not reach its end";
  for (const scenario::Check& check : scenario.checks) {
    if (!summary.ended) {
      if (summary.status == "failed") {
        summary.checks[check.name] = {false, kUnfinished};
      }
    } else if (check.kind == Kind::kMetric) {
      summary.checks[check.name] = check_metric(check, summary, results);
    } else if (check.kind == Kind::kAssertions) {
      summary.checks[check.name] = check_assertions(check, scenario.is_of_study, results);
    } else if (auto made = earlier.extract(check.name); made && made.mapped().detail != kUnfinished) {
      summary.checks.insert(std::move(made));
    } else {
      summary.checks[check.name] = {.detail = "its command has not been run; `simclock resume` runs it",
                                    .pending = {{check.command, check.folder, check.timeout.count()}}};
    }
  }
  describe_verdict(summary, results);
}

void describe_verdict(Summary& summary, const fs::path& results) {
  const bool all_passed = std::ranges::all_of(summary.checks, [](const auto& check) { return check.second.passed; });
  summary.verdict = summary.checks.empty() ? "" : all_passed && summary.status == "completed" ? "passed" : "failed";
  if (summary.ended && !summary.checks.empty() && !has_pending_checks(summary)) {
    records::keep_verdict(results, to_json_text(summary));
  }
}

std::vector<std::string> ways_of_failing(const Summary::Check& check) {
  if (!check.assertions) {
    // A command's own words come before the last line.
    const std::string last_line = check.detail.substr(check.detail.rfind('\n') + 1);
    const size_t bound = last_line.rfind(kBeforeBound);
    return {last_line.starts_with(kUnreadable) ? kUnreadable
                                               : last_line.substr(bound == std::string::npos ? 0 : bound)};
  }
  std::vector<std::string> ways;
  for (const auto& [message, assertion] : *check.assertions) {
    if (!assertion.violation.empty()) {
      ways.push_back("broken: " + message);
    }
  }
  std::ranges::copy(records::shortfalls(*check.assertions), std::back_inserter(ways));
  return ways;
}

bool has_pending_checks(const Summary& summary) {
  return std::ranges::any_of(summary.checks, [](const auto& check) { return check.second.pending.has_value(); });
}

}  // namespace simclock::cluster

#include "cluster/coordinator/checks.h"

#include <fmt/format.h>

#include <cmath>

#include "cluster/coordinator/own_files.h"
#include "records/analysis/kept_verdict.h"
#include "records/analysis/summary.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using Kind = scenario::Check::Kind;
using Reduction = scenario::Metric::Reduction;
using Silence = records::Witnesses::Silence;

constexpr const char* kUnfinished = "the run did not reach its end";
constexpr const char* kBeforeBound = ", and must be at ";
constexpr const char* kUnreadable = "the assertions are unknown: ";
constexpr const char* kLacksFigure = " has no figure";
constexpr const char* kWithLaterMatches = ", with the later matches in its lines,";
constexpr const char* kNeverFinished = ", and never finished";

// Makes the checks that the records decide. A check passes only if it has heard everybody, and understood everything.
class Judge {
 public:
  Judge(const Summary& summary, const scenario::Scenario& scenario, const fs::path& results)
      : summary_(summary), scenario_(scenario), run_(results), witnesses_(run_, scenario) {}

  // Without the hosts' outcome, nothing says whose last line is whole.
  [[nodiscard]] bool could_judge_again() const { return summary_.finished_guests && !witnesses_.lack_notes_of_deeds(); }

  Summary::Check make(const scenario::Check& check) {
    switch (check.kind) {
      case Kind::kMetric:
        return check_metric(check);
      case Kind::kAssertions:
        return check_assertions(check);
      case Kind::kCommand:
        break;
    }
    if (const auto missing = witnesses_.find_missing({}, all_that_left_anything(), Silence::kIsAnAnswer)) {
      return {false, *missing + " left no output or file" + kNeverFinished};
    }
    return pending_check({check.command, check.folder, check.timeout.count()});
  }

 private:
  static Summary::Check hold_to_bounds(const scenario::Check& check, const std::string& subject, long double value) {
    if (std::isnan(value)) {
      return {false, "the metric " + subject + kLacksFigure};
    }
    const bool is_large = std::abs(value) >= 0x1p53L && std::abs(value) < 0x1p64L;
    const auto bound = [&](const std::string& text) -> long double {
      return is_large ? std::strtold(text.c_str(), nullptr) : std::strtod(text.c_str(), nullptr);
    };
    const std::string fact = is_large ? fmt::format("{} is {:.0f}", subject, value)
                                      : fmt::format("{} is {}", subject, static_cast<double>(value));
    if (!check.at_least.empty() && value < bound(check.at_least)) {
      return {false, fmt::format("{}{}least {}", fact, kBeforeBound, check.at_least)};
    }
    if (!check.at_most.empty() && value > bound(check.at_most)) {
      return {false, fmt::format("{}{}most {}", fact, kBeforeBound, check.at_most)};
    }
    return {true, fact};
  }

  // A command that events run again and again on a guest is one series, with one first and one last figure.
  [[nodiscard]] bool is_superseded(records::Basis::Writer writer, const records::Heard& heard,
                                   Reduction reduction) const {
    const std::vector<scenario::Process>& specs = scenario_.guests[writer.first].processes;
    const auto is_exec = [&](uint32_t process) {
      return process < specs.size() && specs[process].role == scenario::Process::Role::kExec;
    };
    const Instant own = heard.at(writer.first).at(writer.second);
    return is_exec(writer.second) && std::ranges::any_of(heard.at(writer.first), [&](const auto& other) {
             return (reduction == Reduction::kLast ? other.second > own : other.second < own) && is_exec(other.first) &&
                    specs[other.first].arguments == specs[writer.second].arguments;
           });
  }

  Summary::Check check_metric(const scenario::Check& check) {
    if (measured_.figures.empty()) {
      measured_ =
          records::measure(scenario_.metrics, run_.folder, summary_.finished_guests.value_or(std::set<GuestId>{}));
    }
    const std::string& name = check.metric;
    const double figure = measured_.figures.at(name);
    Summary::Check outcome =
        hold_to_bounds(check, name, measured_.wholes.contains(name) ? measured_.wholes.at(name) : figure);
    if (!outcome.passed) {
      return outcome;
    }
    const records::Basis& basis = measured_.bases.at(name);
    std::vector<std::pair<std::string, long double>> unshown;
    const auto metric = std::ranges::find(scenario_.metrics, name, &scenario::Metric::name);
    const auto add_own = [&](const auto& figures, const char* suffix) {
      for (const auto& [writer, own] : figures) {
        if (!is_superseded(writer, basis.heard, metric->reduction)) {
          unshown.emplace_back(name + " of " + run_.name_of(writer.first) + suffix, own);
        }
      }
    };
    add_own(basis.own_figures, "");
    if (basis.with_later_numbers) {
      unshown.emplace_back(name + kWithLaterMatches, *basis.with_later_numbers);
    }
    add_own(basis.own_later_figures, kWithLaterMatches);
    for (const auto& [subject, value] : unshown) {
      if (auto hidden = hold_to_bounds(check, subject, value); !hidden.passed) {
        return hidden;
      }
    }
    if (!metric->from_all && metric->from.empty()) {
      return {false, "the metric " + name + " has no guest to read"};
    }
    const Silence silence = metric->reduction == Reduction::kCount ? Silence::kIsAnAnswer : Silence::kSaysNothing;
    if (const auto missing = witnesses_.find_missing(metric->from, basis.heard, silence)) {
      return {false, *missing + " gave no number" + kNeverFinished};
    }
    if (const auto unflushed = witnesses_.find_unflushed(metric->from, basis.heard, silence)) {
      return {false, *unflushed + " did not flush its output" + kNeverFinished};
    }
    return basis.omission.empty() ? outcome : Summary::Check{false, basis.omission};
  }

  [[nodiscard]] Summary::Check check_assertions(const scenario::Check& check) const try {
    auto [assertions, heard] = records::read_assertions(run_, check.guests);
    std::vector<std::string> faults = records::violations(assertions);
    if (const auto missing =
            faults.empty() ? witnesses_.find_missing(check.guests, heard, Silence::kIsAnAnswer) : std::nullopt) {
      faults.push_back(*missing + " reached no assertion" + kNeverFinished);
    } else if (!scenario_.is_of_study) {
      std::ranges::copy(records::shortfalls(assertions), std::back_inserter(faults));
    }
    return {faults.empty(), faults.empty() ? "no assertion was broken" : fmt::format("{}", fmt::join(faults, "\n")),
            std::move(assertions)};
  } catch (const std::system_error&) {
    throw;  // That is no fault of the experiment's.
  } catch (const std::runtime_error& error) {
    return {false, fmt::format("{}{}", kUnreadable, error.what())};
  }

  [[nodiscard]] records::Heard all_that_left_anything() const {
    records::Heard heard = witnesses_.all_that_printed();
    for (const auto& [guest, process] : processes_with_own_files(scenario_, run_.folder, witnesses_)) {
      heard[guest][process] = kNever;
    }
    return heard;
  }

  const Summary& summary_;
  const scenario::Scenario& scenario_;
  records::SavedRun run_;
  records::Witnesses witnesses_;
  records::Measurements measured_;
};

}  // namespace

Summary::Check pending_check(Summary::Pending command) {
  return {.detail = "its command has not been run; `simclock resume` runs it", .pending = std::move(command)};
}

void describe_checks(Summary& summary, const scenario::Scenario& scenario, const fs::path& results) {
  std::map<std::string, Summary::Check> checks;
  if (summary.ended && !scenario.checks.empty()) {
    Judge judge(summary, scenario, results);
    for (const scenario::Check& check : scenario.checks) {
      const auto earlier = summary.checks.find(check.name);
      const bool is_made = (check.kind == Kind::kCommand || !judge.could_judge_again()) &&
                           earlier != summary.checks.end() &&
                           (earlier->second.passed ? records::is_kept_as_passed(results, check.name)
                                                   : earlier->second.detail != kUnfinished);
      checks[check.name] = is_made ? earlier->second : judge.make(check);
    }
  } else if (summary.status == "failed") {
    for (const scenario::Check& check : scenario.checks) {
      checks[check.name] = {false, kUnfinished};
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
  if (check.assertions->empty() || lacks_evidence(check)) {
    return {check.detail};
  }
  std::ranges::copy(records::shortfalls(*check.assertions), std::back_inserter(ways));
  return ways;
}

bool lacks_evidence(const Summary::Check& check) {
  return !check.passed && (check.detail.ends_with(kLacksFigure) || check.detail.ends_with(kNeverFinished));
}

bool has_pending_checks(const Summary& summary) {
  return std::ranges::any_of(summary.checks, [](const auto& check) { return check.second.pending.has_value(); });
}

}  // namespace simclock::cluster

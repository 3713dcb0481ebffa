#include "cli/checkers.h"

#include <fmt/format.h>

#include <cmath>

#include "cli/command_after_run.h"
#include "cli/completed_runs.h"
#include "cli/run_display.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/kept_verdict.h"
#include "records/analysis/reductions.h"
#include "records/analysis/summary.h"
#include "study/study.h"

namespace simclock::cli {
namespace {

using cluster::Summary;
using verdict::Outcome;

// A study may have been moved with its scenario.
void follow_study(verdict::Checker& checker, const std::filesystem::path& results) {
  std::error_code gone;
  const std::filesystem::path folder = without_dots(results).parent_path();
  if (auto study = std::filesystem::exists(checker.folder, gone) ? std::nullopt : study::Study::read(folder)) {
    study->follow_move(folder);
    move_checker(checker, without_dots(study->scenario_file).parent_path());
  }
}

// Runs commands on one results folder. A command's word counts only if that was whole both before and after it.
class GuardedCommands {
 public:
  GuardedCommands(const std::filesystem::path& results, const std::function<int()>& interrupts)
      : results_(results), interrupts_(interrupts), damage_(find_damage(results)) {}

  // If it is left to be run later, `hindrance` may get the reason.
  std::optional<CommandResult> run(verdict::Checker& command, bool keeps_answer_apart, std::string& hindrance) {
    if (interrupts_() > 0) {
      return std::nullopt;
    }
    follow_study(command, results_);
    if (std::error_code gone; !std::filesystem::exists(command.folder, gone)) {
      hindrance = fmt::format("its command runs in {}, which is gone", command.folder);
      return std::nullopt;
    }
    const auto result = damage_ ? std::nullopt : run_after_run(command, results_, keeps_answer_apart, interrupts_);
    damage_ = result ? find_damage(results_) : damage_;
    if (damage_) {
      hindrance = fmt::format(
          "{}: {}\n`simclock collect` mends them, and `simclock resume` then runs the command",
          result ? "the results changed while its command ran" : "its command needs the whole results", *damage_);
    }
    return damage_ ? std::nullopt : result;
  }

 private:
  const std::filesystem::path& results_;
  const std::function<int()>& interrupts_;
  std::optional<std::string> damage_;
};

void set_metric(Summary& summary, const std::string& name, Summary::MetricCommand state, Summary::Figure figure) {
  std::erase(summary.warnings, summary.metric_commands[name].warning);
  if (!state.warning.empty()) {
    cluster::add_warning(summary, state.warning);
  }
  summary.metric_commands[name] = std::move(state);
  summary.metrics[name] = figure;
}

void run_metric(Summary& summary, const std::string& name, GuardedCommands& commands) {
  verdict::Checker command = summary.metric_commands.at(name).command;
  std::string why;
  const auto result = commands.run(command, true, why);
  const long double figure = result && result->has_succeeded ? records::number_in(result->answer) : records::kNoNumber;
  if (result && std::isnan(figure)) {
    why = !result->has_succeeded ? result->ending
          : result->answer.empty()
              ? "its command printed nothing"
              : fmt::format("its command printed '{:.200}', which is not one number", result->answer);
    why += result->said.empty() ? "" : ":\n" + result->said;
  }
  set_metric(
      summary, name,
      {command, result.has_value(), why.empty() ? "" : fmt::format("the metric {} has no figure, since {}", name, why)},
      {static_cast<double>(figure), records::is_large_whole(figure) ? std::optional(figure) : std::nullopt});
}

void run_check(verdict::Finding& check, GuardedCommands& commands) {
  if (const auto result = commands.run(*check.pending, false, check.detail)) {
    const bool passed = result->has_succeeded;
    check = {.outcome = passed ? Outcome::kPassed : Outcome::kFailed,
             .detail = result->said.empty() ? result->ending
                       : passed             ? result->said
                                            : result->said + '\n' + result->ending,
             .way = passed ? "" : result->way,
             .made_by = check.pending};
  }
}

}  // namespace

void move_checker(verdict::Checker& checker, const std::filesystem::path& folder) {
  if (std::string& program = checker.command.at(0); program.starts_with(checker.folder + '/')) {
    program.replace(0, checker.folder.size(), folder);
  }
  checker.folder = folder;
}

void take_back_commands(Summary& summary, const std::function<void(verdict::Checker&)>& adjust) {
  for (auto& [name, metric] : summary.metric_commands) {
    adjust(metric.command);
    set_metric(summary, name, {metric.command}, {records::kNoNumber});
  }
  for (auto& [name, check] : summary.checks) {
    if (std::optional<verdict::Checker> command = check.pending ? check.pending : check.made_by) {
      adjust(*command);
      check = verdict::pending(std::move(*command), check.bounds);
    }
  }
}

void run_pending_commands(Summary& summary, const std::filesystem::path& results,
                          const std::function<int()>& interrupts) {
  if (!cluster::has_pending_checks(summary)) {
    return;
  }
  GuardedCommands commands(results, interrupts);
  for (const auto& [name, metric] : summary.metric_commands) {
    if (!metric.has_run) {
      run_metric(summary, name, commands);
    }
  }
  cluster::compare_printed_figures(summary);
  for (auto& [name, check] : summary.checks) {
    if (check.pending && !check.bounds) {
      run_check(check, commands);
    }
  }
}

void run_pending_checks(Summary& summary, const std::filesystem::path& results,
                        const std::function<int()>& interrupts) {
  if (!cluster::has_pending_checks(summary)) {
    return;
  }
  // The verdict that is written below would vouch for the summary's other checks.
  if (const auto difference = records::find_other_verdict(results)) {
    throw std::runtime_error(
        fmt::format("{}: {}; {} takes it again", results.string(), *difference, resume_command(results, "collect")));
  }
  run_pending_commands(summary, results, interrupts);
  // `collect` may have written the summary meanwhile.
  cluster::ResultsFolder folder(results);
  folder.lock_again();
  std::optional<Summary> latest = folder.summary();
  if (!latest || latest->run != summary.run || latest->digest != summary.digest) {
    throw std::runtime_error(fmt::format("{} no longer holds the run that was checked", results.string()));
  }
  for (auto& [name, check] : latest->checks) {
    if (check.pending && summary.checks.contains(name)) {
      check = summary.checks.at(name);
    }
  }
  for (const auto& [name, metric] : summary.metric_commands) {
    if (latest->metric_commands.contains(name) && !latest->metric_commands.at(name).has_run) {
      set_metric(*latest, name, metric, summary.metrics.at(name));
    }
  }
  summary = std::move(*latest);
  if (!summary.metric_commands.empty()) {
    records::keep_command_metrics(folder.path(), to_json_text(summary));
  }
  cluster::describe_verdict(summary, folder.path());
  folder.write(summary);
}

}  // namespace simclock::cli

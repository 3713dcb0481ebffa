// judge: other metrics and checks for a run or a study that is over. It writes nothing into their folders.

#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "cli/checkers.h"
#include "cli/commands.h"
#include "cli/completed_runs.h"
#include "cli/interrupts.h"
#include "cli/run_display.h"
#include "cli/study_display.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"
#include "records/analysis/kept_outcome.h"
#include "records/analysis/metric_samples.h"
#include "records/analysis/text.h"
#include "scenario/guest_paths.h"
#include "scenario/judgement.h"
#include "study/table.h"
#include "verdict/judge.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

struct JudgeOptions {
  fs::path folder;
  fs::path file;
  fs::path out;
  scenario::Overrides overrides;
};

scenario::Scenario scenario_as_run(const fs::path& results) {
  const fs::path file = records::records_folder(results) / cluster::kKeptSetupFile;
  auto setup = cluster::decode_setup(cluster::read_if_there(file));
  if (!setup) {
    throw std::runtime_error(fmt::format("{} is missing or damaged; {} fetches it from the hosts", file.string(),
                                         resume_command(results, "collect")));
  }
  return std::move(setup->scenario);
}

// What is left of it says only how the run itself went.
cluster::Summary without_judgement(cluster::Summary summary) {
  summary.metrics.clear();
  summary.metric_commands.clear();
  summary.checks.clear();
  summary.warnings.clear();
  summary.rechecked.clear();
  return summary;
}

class Rejudger {
 public:
  // `from_flags` is as for Judgement::applied_to.
  Rejudger(const JudgeOptions& options, std::set<std::string> from_flags)
      : options_(options), from_flags_(std::move(from_flags)), judgement_(options.file, options.overrides) {}

  [[nodiscard]] study::SecondLook::Run judge(const fs::path& results, const cluster::Summary& stored) const {
    study::SecondLook::Run judged{without_judgement(stored), {}, command_for(results)};
    if (!stored.ended) {
      return judged;
    }
    if (const auto damage = find_damage(results)) {
      throw std::runtime_error(fmt::format("{} cannot be judged: {}\n{} gathers it again from its hosts",
                                           results.string(), *damage, resume_command(results, "collect")));
    }
    scenario::Scenario scenario = scenario_as_run(results);
    const bool had_earlier_rule = std::ranges::any_of(scenario.checks, &scenario::Check::is_of_earlier_rule);
    {
      const std::lock_guard turn(reading_);
      scenario = judgement_.applied_to(std::move(scenario), from_flags_);
    }
    cluster::Summary& summary = judged.summary;
    const std::set<GuestId> finished = records::finished_guests_kept(results);
    records::Measurements measured = records::measure(scenario.metrics, results, finished);
    cluster::describe_figures(summary, scenario.metrics, measured);
    summary.warnings = scenario.warnings;
    summary.warnings.insert(summary.warnings.end(), measured.warnings.begin(), measured.warnings.end());
    if (!scenario.checks.empty()) {
      verdict::Judge judge(scenario, results, finished, std::move(measured));
      if (had_earlier_rule || !judge.can_hear()) {
        throw InputError(
            fmt::format("{} does not tell how its processes ended, which a check must know. Releases up to 0.13.0 did "
                        "not record that, "
                        "nor those up to 0.15.0 in a run with no checks. Judge it by metrics alone, or run it again",
                        results.string()));
      }
      for (const scenario::Check& check : scenario.checks) {
        summary.checks[check.name] = judge.make(check);
      }
    }
    run_pending_commands(summary, results, interrupts_);
    if (interrupts_() > 0) {
      throw std::runtime_error("interrupted");
    }
    summary.verdict = verdict_of(summary);
    judged.metrics = std::move(scenario.metrics);
    return judged;
  }

 private:
  [[nodiscard]] std::string command_for(const fs::path& results) const {
    std::vector<std::string> words{"simclock", "judge", without_dots(results), "--scenario",
                                   without_dots(options_.file)};
    for (const std::string& assignment : options_.overrides.assignments) {
      words.push_back("--set=" + assignment);
    }
    if (!options_.overrides.images.empty()) {
      words.push_back("--images=" + without_dots(options_.overrides.images).string());
    }
    std::ranges::transform(words, words.begin(), records::shell_word);
    return fmt::format("{}", fmt::join(words, " "));
  }

  const JudgeOptions& options_;
  std::set<std::string> from_flags_;
  scenario::Judgement judgement_;
  mutable std::mutex reading_;  // Reading a document marks its nodes.
  std::function<int()> interrupts_ = catch_interrupts();
};

void make_out_folder(const fs::path& out, const fs::path& judged) try {
  if (fs::exists(out / "summary.json") || fs::exists(out / study::kStudyFile)) {
    throw InputError(
        fmt::format("{} holds a run or a study, whose verdict must stay; choose another --out", out.string()));
  }
  if (scenario::is_within(fs::weakly_canonical(fs::absolute(out)), fs::weakly_canonical(fs::absolute(judged)))) {
    throw InputError("--out must lie outside the folder that is judged");
  }
  fs::create_directories(out);
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot make {}: {}", out.string(), error.code().message()));
}

void write_judgement(const study::SecondLook::Run& judged, const fs::path& results, const fs::path& out) {
  const auto summary = nlohmann::json::parse(to_json_text(judged.summary));
  nlohmann::json kept;
  for (const char* key : {"run", "digest", "status", "metrics", "verdict", "checks", "warnings"}) {
    if (summary.contains(key)) {
      kept[key] = summary[key];
    }
  }
  write_file_durably(out / "judgement.json", as_view(kept.dump(2) + '\n'));
  records::SavedRun run(results);
  run.scenario.metrics = judged.metrics;
  DescriptorSink samples(FileDescriptor::open(out / "samples.csv", O_WRONLY | O_CREAT | O_TRUNC));
  records::write_metrics_csv(run, {}, samples);
}

void judge_run(const JudgeOptions& options) {
  const records::SavedRun run(options.folder);
  const auto stored = cluster::ResultsFolder(options.folder).summary();
  if (!stored || !stored->ended) {
    throw InputError(fmt::format("the run in {} has not reached its end, so there is nothing to judge yet",
                                 options.folder.string()));
  }
  const study::SecondLook::Run judged = Rejudger(options, {}).judge(options.folder, *stored);
  const cluster::Summary& summary = judged.summary;
  std::ranges::for_each(summary.warnings, print_warning);
  for (const scenario::Metric& metric : judged.metrics) {
    const auto& [value, whole] = summary.metrics.at(metric.name);
    fmt::print("{}: {}\n", records::harmless(metric.name),
               whole               ? fmt::format("{:.0f}", *whole)
               : std::isnan(value) ? "null"
                                   : fmt::to_string(value));
  }
  print_verdict(summary);
  if (summary.status != "completed") {
    fmt::print("The run itself failed: {}\n", records::harmless(summary.reason));
  }
  if (!options.out.empty()) {
    write_judgement(judged, options.folder, options.out);
  }
  if (!has_passed(summary)) {
    throw CommandFailed{};
  }
}

std::set<std::string> variables_set_by(const study::Study& study) {
  std::set<std::string> names;
  const auto take = [&](const std::vector<std::string>& flags, std::string_view prefix) {
    for (const std::string& flag : flags) {
      if (flag.starts_with(prefix)) {
        names.insert(flag.substr(prefix.size(), flag.find('=', prefix.size()) - prefix.size()));
      }
    }
  };
  take(study.keys, "vars.");
  take(study.scenario_arguments, "--set=vars.");
  return names;
}

study::SecondLook look_again(const study::Study& study, const JudgeOptions& options) {
  const Rejudger rejudger(options, variables_set_by(study));
  std::vector<std::optional<study::SecondLook::Run>> runs(study.points.size());
  in_parallel(runs.size(), std::max<size_t>(core_count() / std::max(study.cores, 1U), 1), [&](size_t run, size_t) {
    const fs::path results = options.folder / study.name_of(study.points[run]);
    if (const auto stored = cluster::ResultsFolder(results).summary()) {
      runs[run] = rejudger.judge(results, *stored);
    }
  });
  study::SecondLook look;
  for (size_t run = 0; run < runs.size(); ++run) {
    if (!runs[run]) {
      continue;
    }
    for (const scenario::Metric& metric : runs[run]->metrics) {
      if (std::ranges::count(look.metrics, metric.name) == 0) {
        look.metrics.push_back(metric.name);
      }
    }
    look.runs[study.name_of(study.points[run])] = std::move(*runs[run]);
  }
  return look;
}

void judge_study(const study::Study& study, const JudgeOptions& options) {
  const study::SecondLook look = look_again(study, options);
  const report::StudyTable table = study::tabulate(study, options.folder, &look);
  print_failures(table, options.folder, false);
  fmt::print("{}", study::aligned(table));
  print_warnings_of_runs(table, [&](const std::string& run) {
    return look.runs.contains(run) ? look.runs.at(run).summary.warnings : std::vector<std::string>{};
  });
  if (options.out.empty()) {
    fmt::print("\nWith --out FOLDER, these tables and their plots are written there.\n");
  } else {
    fmt::print("\nThe tables are in {}\nThe plots are in {}\n", options.out.string(),
               study::write_tables(study, table, options.folder, options.out).string());
  }
  if (!table.failures.empty()) {
    fmt::print("Verdict: {}\n", table.failures.front().verdict());
  } else if (table.unjudged > 0) {
    fmt::print("No verdict yet, since not all runs have ended.\n");
  } else if (table.has_checks) {
    fmt::print("Verdict: passed\n");
  }
  const auto has_passed = [](const auto& run) { return cluster::has_passed(run.second.summary); };
  if (!table.failures.empty() || table.unjudged > 0 || !std::ranges::all_of(look.runs, has_passed)) {
    throw CommandFailed{};
  }
}

}  // namespace

void add_judge_command(CLI::App& app) {
  const auto options = std::make_shared<JudgeOptions>();
  CLI::App& command = *app.add_subcommand("judge", "Apply other metrics and checks to a finished run or study");
  command.add_option("DIR", options->folder, "The folder of the run or the study, which stays as it is")->required();
  command.add_option("--scenario", options->file, "A scenario, or a file with only `metrics` and `checks`")
      ->required()
      ->type_name("FILE");
  command
      .add_option("--set", options->overrides.assignments, "Replaces a key under metrics, checks or vars; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--images", options->overrides.images, "For a Compose file, the folder that holds its images")
      ->type_name("DIR");
  command.add_option("-o,--out", options->out, "Where the figures go as files. By default they are only printed")
      ->type_name("FOLDER");
  command.callback([options] {
    const auto study = study::Study::read(options->folder);
    if (!options->out.empty()) {
      make_out_folder(options->out, options->folder);
    }
    study ? judge_study(*study, *options) : judge_run(*options);
  });
}

}  // namespace simclock::cli

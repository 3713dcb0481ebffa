#include "cli/study_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <span>

#include "base/anchored.h"
#include "base/error.h"
#include "base/folders.h"
#include "base/on_exit.h"
#include "base/serialize.h"
#include "cli/commands.h"
#include "cli/results_links.h"
#include "cli/run_display.h"
#include "cli/study_checkers.h"
#include "cli/study_doubts.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/hosts/host_files.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "records/analysis/text.h"
#include "scenario/check_reader.h"
#include "scenario/document/input_log.h"
#include "scenario/units.h"
#include "study/missing_copies.h"
#include "study/runner.h"
#include "study/table.h"
#include "study/unsynced_runs.h"
#include "study/verdicts.h"
#include "study/warm_ups.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;
using study::Axis;
using study::Point;
using study::Study;

// Loading a large scenario takes a while, and a long range seldom holds a value that its ends do not show to be bad.
constexpr size_t kMostValuesChecked = 20;

std::string this_build() { return cluster::build_text(cluster::build_id()); }

ScenarioOptions with_value(ScenarioOptions options, const Axis& axis, const std::string& value) {
  if (axis.key == study::kSeedKey) {
    options.overrides.seed = std::stoull(value);
  } else {
    options.overrides.assignments.push_back(axis.key + "=" + value);
  }
  return options;
}

void note_scenario(Study& study, const scenario::Scenario& scenario) {
  study.guests = std::max<uint64_t>(study.guests, scenario.guests.size());
  study.needs_whole_cluster |=
      std::ranges::any_of(scenario.guests, [](const auto& guest) { return guest.host.has_value(); });
  for (const scenario::Check& check : scenario.checks) {
    if (const auto program = scenario::find_checker_on_path(check)) {
      study.checker_folders.insert(without_dots(program->parent_path()));
    }
    for (const std::string& word : check.command) {
      std::error_code absent;
      const fs::path named =
          without_dots(fs::path(check.folder) / word.substr(word.starts_with('-') ? word.find('=') + 1 : 0));
      study.checker_folders.insert(check.folder);
      if (fs::exists(named, absent)) {
        study.checker_folders.insert(fs::is_directory(named, absent) ? named : named.parent_path());
      }
    }
  }
  for (const scenario::Metric& metric : scenario.metrics) {
    if (std::ranges::count(study.metrics, metric.name) == 0) {
      study.metrics.push_back(metric.name);
    }
  }
}

// So runs may differ only from some later instant on.
bool has_events(const scenario::Scenario& scenario) {
  const auto starts_late = [](const scenario::Process& process) { return process.start > kStart; };
  return !scenario.network.changes.empty() || !scenario.network.partitions.empty() ||
         std::ranges::any_of(scenario.guests, [&](const auto& guest) {
           return !guest.events.empty() || std::ranges::any_of(guest.processes, starts_late);
         });
}

// Its values may matter only beside some of the other keys' values, so those are tried at both ends.
void refuse_idle_axis(const Axis& axis, const std::vector<Axis>& axes, const ScenarioOptions& options,
                      const ClusterOptions& hosts) {
  const auto experiment_with = [&](const std::string& value, bool are_others_last) {
    ScenarioOptions at_point = options;
    for (const Axis& each : axes) {
      at_point = with_value(std::move(at_point), each,
                            &each == &axis    ? value
                            : are_others_last ? each.values.back()
                                              : each.values.front());
    }
    scenario::Scenario loaded = at_point.load(hosts);
    loaded.as_drawn = {};
    loaded.warnings.clear();
    return encode(loaded);
  };
  for (const bool are_others_last : {false, true}) {
    const std::string first = experiment_with(axis.values.front(), are_others_last);
    if (std::any_of(axis.values.rbegin(), axis.values.rend() - 1,
                    [&](const std::string& value) { return experiment_with(value, are_others_last) != first; })) {
      return;
    }
  }
  throw InputError(
      fmt::format("--vary {}: each value gives the same experiment, so the flag would change nothing", axis.key));
}

void note_arguments(Study& study, const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const auto is_one_of = [option](std::initializer_list<const char*> names) {
      return std::ranges::any_of(names, [option](const char* name) { return option->check_lname(name); });
    };
    if (is_one_of({"seeds", "vary", "out", "cluster", "cores", "jobs", "stop-on-failure"})) {
      continue;
    }
    for (const std::string& value : option->results()) {
      const std::string flag = fmt::format("{}={}", option->get_name(), value);
      if (option->get_positional()) {
        study.arguments.push_back(value);
      } else if (is_one_of({"seed", "duration", "window", "set", "template-directory", "images"})) {
        study.arguments.push_back(flag);
        study.scenario_arguments.push_back(flag);
      } else {
        study.host_arguments.push_back(flag);
      }
    }
  }
}

// Two commands would each start the other's runs, or drop them from the study's file.
LockedFolder lock_study(const fs::path& folder) try {
  std::optional<LockedFolder> locked = make_and_lock_folder(folder, 1s);
  if (!locked) {
    throw InputError(fmt::format("another command is running the study in {}", folder.string()));
  }
  return std::move(*locked);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot make {}: {}", folder.string(), error.code().message()));
}

// A study's folder may have come from anyone, and each run looks after what is inside its own.
void refuse_linked_runs(const Study& study, const fs::path& folder) {
  for (const Point& point : study.points) {
    refuse_link(folder / study.name_of(point));
    refuse_link(study::log_of(folder / study.name_of(point)));
  }
  for (const study::WarmUp& warm_up : study.warm_ups) {
    refuse_link(folder / study.name_of(warm_up));
  }
}

void require_known_inputs(const Study& study, const fs::path& folder) {
  if (study.has_begun_in(folder) && !fs::exists(folder / study::kInputsFile)) {
    throw InputError(fmt::format("{} is gone, so nothing shows that more runs would be of the same experiment",
                                 (folder / study::kInputsFile).string()));
  }
}

bool is_kept_by_study(const fs::path& results) try {
  const fs::path whole = without_dots(results);
  const auto study = Study::read(whole.parent_path());
  return study && std::ranges::any_of(study->points,
                                      [&](const Point& point) { return study->name_of(point) == whole.filename(); });
} catch (const InputError&) {
  return false;  // A scenario may be called study.json too.
}

// What a study's folder held before a command joined it.
struct Earlier {
  std::optional<Study> study;
  std::string inputs;  // Empty if it had no such file.
};

// Undoes a command that was refused, unless one of the runs that it asked for has begun.
void take_back(const Study& study, const std::vector<Point>& asked, const Earlier& earlier, const fs::path& folder) {
  if (std::ranges::any_of(asked, [&](const Point& point) {
        const anchored::Path run(folder / study.name_of(point));
        return fs::exists(run.get()) && !(fs::is_directory(run.get()) && holds_nothing(run.get()));
      })) {
    return;
  }
  for (const Point& point : std::span(study.points).subspan(earlier.study ? earlier.study->points.size() : 0)) {
    anchored::remove(study::log_of(folder / study.name_of(point)));
    anchored::remove(study::cluster_file_of(folder / study.name_of(point)));
  }
  // In this order, no crash leaves a study with runs whose inputs it does not know.
  if (earlier.study) {
    earlier.study->write(folder);
    study::write_tables(*earlier.study, study::tabulate(*earlier.study, folder), folder);
  }
  if (earlier.inputs.empty()) {
    anchored::remove(folder / study::kInputsFile);
  } else {
    write_file_durably(folder / study::kInputsFile, as_view(earlier.inputs));
  }
  if (!earlier.study) {
    anchored::remove(folder / study::kWatchedFile);
    anchored::remove(folder / study::kStudyFile);
  }
}

// A Compose file may use ${PWD}, and the scenario is loaded in the study's working folder, wherever the shell is now.
void name_working_folder(const Study& study) {
  const char* named = std::getenv("PWD");
  std::error_code gone;
  if (named != nullptr && fs::equivalent(named, ".", gone) && !fs::equivalent(named, study.working_folder, gone)) {
    setenv("PWD", study.working_folder.c_str(), 1);
  }
}

constexpr const char* kNoVerdictYet = "No verdict yet, since not all runs have ended.";

void print_verdict(const Study& study, const fs::path& folder) {
  const study::Verdicts verdicts(study, study.points, folder);
  if (const auto failures = verdicts.failures(); !failures.empty()) {
    fmt::print("Verdict: {}\n", failures.front().verdict());
    for (const report::StudyFailure& failure : failures) {
      fmt::print("  {}\n", records::harmless(failure.title));
    }
  } else if (verdicts.has_checks()) {
    fmt::print("{}\n", verdicts.unjudged() > 0 ? kNoVerdictYet : "Verdict: passed");
  }
}

void print_failures(const report::StudyTable& table, const fs::path& folder) {
  constexpr size_t kMostRunsShown = 10;
  for (const report::StudyFailure& failure : table.failures) {
    fmt::print("{}{}\n", records::harmless(failure.title), failure.detail.empty() && failure.runs.empty() ? "" : ":");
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
    if (!failure.is_inconclusive && !failure.runs.empty() &&
        fs::exists(folder / failure.runs.front().folder / "records/scenario.yaml")) {
      fmt::print("  `simclock shrink {} --out smallest.yaml` finds the faults that matter.\n",
                 records::shell_word(folder / failure.runs.front().folder));
    }
    fmt::print("\n");
  }
}

// Nobody reads a thousand logs. The commonest come first.
void print_warnings_of_runs(const report::StudyTable& table, const fs::path& folder) {
  constexpr size_t kMostShown = 10;
  std::map<std::string, std::vector<std::string>> runs_by_warning;
  for (const report::StudyTable::Row& row : table.rows) {
    for (const std::string& warning : study::warnings_of(folder / row.back())) {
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
    print_warning(fmt::format("the runs' summaries have {}", counted(all.size() - kMostShown, "other warning")));
  }
}

void run_and_tabulate(const Study& study, const std::vector<Point>& points, const fs::path& folder,
                      const fs::path& old_scenario_file, const std::function<int()>& interrupts,
                      const std::vector<Point>& done = {}) {
  const HeldFolder held(folder);
  const bool has_earlier_runs = study.has_begun_in(folder);
  const StudyCheckers checkers(study, folder, old_scenario_file, interrupts);
  // If this command is killed, the tables must not say that all runs have passed.
  if (fs::exists(folder / "junit.xml")) {
    study::write_tables(study, study::tabulate(study, folder), held.path());
  }
  const auto judge = [&](const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      keep_doubt(error.what(), held.path());
      study::write_tables(study, study::tabulate(study, folder), held.path());
      throw;
    }
  };
  judge([&] {
    require_same_checkers(study, folder);
    checkers.judge_again();
  });
  study::run_points(study, points, folder, interrupts);
  judge([&] { checkers.judge_again_if_changed(); });
  // Only now, since a summary's time tells which checker has judged it.
  study::make_missing_copies(study, done, folder, interrupts);
  std::optional<std::string> doubt;
  if (study::Verdicts(study, study.points, folder).have_all_passed()) {
    doubt = has_earlier_runs ? find_doubt(study, points, folder) : std::nullopt;
    keep_doubt(doubt, held.path());
  }
  const report::StudyTable table = study::tabulate(study, folder);
  const fs::path page = study::write_tables(study, table, held.path());
  print_failures(table, folder);
  fmt::print("{}\nThe runs and this table, as {}, are in {}\nThe plots are in {}\n", study::aligned(table),
             study.varies_only_the_seed() ? "seeds.csv" : "runs.csv", folder.string(), page.string());
  print_warnings_of_runs(table, folder);
  const size_t column = table.missed_column();
  if (const size_t missed = std::ranges::count_if(table.rows, [&](const auto& row) { return row[column] != "0"; })) {
    print_warning(
        fmt::format("in {}, an event was missed; see the column {}, and the warnings in those runs' summaries",
                    counted(missed, "run"), table.heading[column]));
  }
  if (!table.failures.empty()) {
    fmt::print("Verdict: {}. The {} listed above the table.\n", table.failures.front().verdict(),
               table.failures.front().is_inconclusive ? "reasons are" : "failures are");
  }
  if (interrupts() > 0 || (table.failures.empty() && table.unjudged > 0)) {
    fmt::print("{} goes on with the study.\n", resume_command(folder));
  }
  if (!table.open_shortfall.empty()) {
    fmt::print("{} So far:\n  {}\n", kNoVerdictYet, records::indented(table.open_shortfall, "  "));
  } else if (table.failures.empty() && table.unjudged > 0) {
    fmt::print("{}\n", kNoVerdictYet);
  }
  if (doubt) {
    throw std::runtime_error(*doubt);
  }
  if (!table.failures.empty() || table.unjudged > 0) {
    throw CommandFailed{};
  }
}

}  // namespace

void StudyOptions::add_to(CLI::App& run_command) {
  const auto store_jobs = [this](const std::string& text) { jobs = scenario::parse_integer(text, 1, UINT32_MAX); };
  add_parsed_option(run_command, "--jobs", store_jobs, "The most runs of a study at once (default as many as fit)")
      ->type_name("N");
  const auto store_seeds = [this](const std::string& text) { seeds = study::parse_seed_axis(text); };
  add_parsed_option(run_command, "--seeds", store_seeds,
                    "Run once for each seed, such as 1..20 or 1,5,9, and print one table")
      ->type_name("LIST")
      ->excludes("--seed");
  const auto store_axes = [this](const std::vector<std::string>& texts) {
    try {
      std::ranges::transform(texts, std::back_inserter(varied), study::parse_axis);
    } catch (const InputError& error) {
      throw InputError(std::string("--vary: ") + error.what());
    }
  };
  run_command
      .add_option_function<std::vector<std::string>>(
          "--vary", store_axes, "Run once for each value of a key, such as vars.timeout=100,200; repeatable")
      ->type_name("KEY=LIST")
      ->allow_extra_args(false);
  run_command.add_flag("--stop-on-failure", stops_on_failure, "Start no more runs of a study once one has failed");
}

std::vector<Axis> StudyOptions::axes() const {
  std::vector<Axis> all = varied;
  if (seeds) {
    all.push_back(*seeds);
  }
  if (all.empty() && stops_on_failure) {
    throw InputError("--stop-on-failure is for a study, so it needs --vary or --seeds");
  }
  if (all.empty() && jobs > 0) {
    throw InputError("--jobs is for a study, so it needs --vary or --seeds");
  }
  return all;
}

ScenarioOptions at_first_point(ScenarioOptions options, const std::vector<Axis>& axes) {
  for (const Axis& axis : axes) {
    options = with_value(std::move(options), axis, axis.values.front());
  }
  return options;
}

scenario::InputLog input_log_for(const fs::path& study_folder) {
  // A study whose scenario sends the folder is refused before it has that file.
  std::error_code closed;
  return scenario::InputLog(study_folder,
                            !study_folder.empty() && fs::exists(study_folder / study::kStudyFile, closed));
}

PlannedStudy plan_study(const CLI::App& run_command, const ScenarioOptions& options, const ClusterOptions& hosts,
                        const std::vector<Axis>& axes, const fs::path& folder) {
  if (!fs::is_regular_file(options.file)) {
    throw InputError("a study needs the scenario in a file, since each run reads it");
  }
  Study study{.build = this_build(),
              .working_folder = fs::current_path(),
              .scenario_file = fs::absolute(options.file),
              .way_to_scenario = without_dots(options.file).lexically_relative(without_dots(folder)),
              .points = study::combinations(axes),
              .local_hosts = hosts.hosts,
              .cores = hosts.cores,
              .cluster_file = hosts.cluster_file.empty() ? "" : fs::absolute(hosts.cluster_file),
              .needs_whole_cluster = hosts.placement() == engine::Placement::kSpread};
  note_arguments(study, run_command);
  const scenario::InputLog log = input_log_for(folder);
  const scenario::Scenario first_scenario = at_first_point(options, axes).load(hosts);
  note_scenario(study, first_scenario);
  study.epoch_seconds = first_scenario.epoch_seconds;
  study.id = study::draw_study_id();
  for (const Axis& axis : axes) {
    study.keys.push_back(axis.key);
    if (axis.key == study::kSeedKey && options.overrides.seed) {
      throw InputError(fmt::format("--{0} would undo --vary {0}", axis.key));
    }
    for (size_t index = 1; index < axis.values.size() && axis.key != study::kSeedKey; ++index) {
      if (index < kMostValuesChecked || index + 1 == axis.values.size()) {
        ScenarioOptions varied = options;
        for (const Axis& each : axes) {
          varied = with_value(std::move(varied), each, each.values[&each == &axis ? index : 0]);
        }
        note_scenario(study, varied.load(hosts));
      }
    }
  }
  for (const Axis& axis : axes) {
    if (axis.values.size() > 1 && axis.key != study::kSeedKey) {
      refuse_idle_axis(axis, axes, options, hosts);
    }
  }
  if (!study.goes_on_from_a_state() && !study.varies_only_the_seed() && has_events(first_scenario)) {
    study.warm_ups = study::plan_warm_ups(study.points, [&](const Point& point) {
      ScenarioOptions at_point = options;
      for (size_t axis = 0; axis < axes.size(); ++axis) {
        at_point = with_value(std::move(at_point), axes[axis], point[axis]);
      }
      return at_point.load(hosts);
    });
  }
  PlannedStudy planned{std::move(study), log.read()};
  if (hosts.cluster_file.empty()) {
    for (const std::string& file : cluster::files_taken_from_hosts(first_scenario)) {
      if (const uint64_t fingerprint = cluster::fingerprint_of(file); fingerprint != 0) {
        planned.files_of_hosts[file] = fingerprint;
      }
    }
  }
  return planned;
}

void start_study(PlannedStudy planned, const fs::path& folder, const std::function<int()>& interrupts) {
  Study& study = planned.study;
  if (std::ranges::any_of(planned.inputs.paths, [&](const fs::path& input) {
        std::error_code absent;
        return fs::equivalent(input, without_dots(folder), absent);
      })) {
    throw InputError(
        fmt::format("the scenario sends {}, which the study would change; choose another --out", folder.string()));
  }
  for (const Point& point : study.points) {
    cluster::require_room_below(folder / study.name_of(point));
  }
  LockedFolder locked = lock_study(folder);
  const HeldFolder held(folder, locked.lock.folder());
  const OnExit tidy([&] { remove_unused_folders(std::move(locked)); });
  if (std::error_code closed; fs::exists(folder / "summary.json", closed)) {
    throw InputError(fmt::format("{} already holds a run; choose another --out", folder.string()));
  }
  const std::vector<Point> points = study.points;
  Earlier earlier{Study::read(folder)};
  if (earlier.study) {
    study::recover_unsynced_runs(*earlier.study, folder);
  }
  study.join(folder);
  earlier.inputs = cluster::read_if_there(folder / study::kInputsFile);
  refuse_linked_runs(study, folder);
  require_known_inputs(study, folder);
  if (!fs::exists(folder / study::kStudyFile)) {
    study.write(folder);
  }
  const study::InputBook book(folder, study.scenario_file);
  if (const auto changed = book.enter(book.describe(planned.inputs, planned.files_of_hosts))) {
    throw InputError(
        fmt::format("the study in {} was run from another scenario, or with other files: {} differs. So "
                    "these runs cannot join its table; choose another --out",
                    folder.string(), changed->string()));
  }
  study.write(folder);
  try {
    run_and_tabulate(study, points, folder, earlier.study ? earlier.study->scenario_file : study.scenario_file,
                     interrupts);
  } catch (const InputError&) {
    take_back(study, points, earlier, held.path());
    throw;
  }
}

void resume_study(const fs::path& folder, const std::function<int()>& interrupts) {
  // Until then another command may be adding runs.
  LockedFolder locked = lock_study(folder);
  const HeldFolder held(folder, locked.lock.folder());
  const OnExit tidy([&] { remove_unused_folders(std::move(locked)); });
  std::optional<Study> found = Study::read(folder);
  if (!found) {
    throw InputError(fmt::format("{} no longer holds a study", folder.string()));
  }
  const fs::path old_scenario_file = found->scenario_file;
  found->follow_move(folder);
  found->leave_lost_working_folder();
  const Study& study = *found;
  if (study.build != this_build()) {
    throw InputError("this is a different build of simclock from the one that began the study");
  }
  refuse_linked_runs(study, folder);
  require_known_inputs(study, folder);
  if (const auto changed = study::InputBook(folder, study.scenario_file).find_changed(study.cluster_file.empty())) {
    throw InputError(fmt::format("{} has changed since the study began", changed->string()));
  }
  study::recover_unsynced_runs(study, folder);
  name_working_folder(study);
  std::vector<Point> done;
  std::vector<Point> points;
  std::ranges::partition_copy(study.points, std::back_inserter(done), std::back_inserter(points),
                              [&](const Point& point) { return study::is_done(folder / study.name_of(point)); });
  run_and_tabulate(study, points, folder, old_scenario_file, interrupts, done);
}

void keep_out_of_studies(const fs::path& results) try {
  const fs::path place = without_dots(results);
  if (fs::exists(place / study::kStudyFile)) {
    throw InputError(
        fmt::format("{} holds a study, which a single run would spoil; name another folder", results.string()));
  }
  if (!fs::exists(place / "summary.json") && is_kept_by_study(results)) {
    throw InputError(fmt::format("{} is kept for a run of the study around it; name another folder", results.string()));
  }
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot write results to {}: {}", results.string(), error.code().message()));
}

void enter_in_study(const fs::path& folder, const fs::path& scenario_file, const scenario::InputsRead& inputs,
                    const study::Inputs::Hashes& files_of_hosts, const study::Inputs::Hashes& traits) {
  const study::InputBook book(folder, fs::absolute(scenario_file));
  if (const auto changed = book.enter(book.describe(inputs, files_of_hosts, traits))) {
    throw InputError(fmt::format("{} has changed since the study began", changed->string()));
  }
}

cluster::OtherRuns other_runs_of(const fs::path& results, bool is_of_study) {
  const fs::path folder = without_dots(results).parent_path();
  if (!fs::exists(folder / study::kInputsFile) || !(is_of_study || is_kept_by_study(results))) {
    return {};
  }
  const study::InputBook book(folder, {});
  const auto refuse = [](const std::optional<fs::path>& file) {
    if (file) {
      throw cluster::UnlikeOtherRuns(fmt::format("{} {}", file->string(), study::kOtherVersion));
    }
  };
  return {.check = [=](const auto& sightings) { refuse(book.find_other_version(sightings)); },
          .enter = [=](const auto& sightings) { refuse(book.enter({.sightings = sightings})); }};
}

void print_study_status(const Study& study, const fs::path& folder) {
  std::map<std::string, size_t> runs_by_status;
  std::string running;
  size_t unchecked = 0;
  for (const Point& point : study.points) {
    const fs::path results = folder / study.name_of(point);
    const std::string status = study::status_of(results);
    ++runs_by_status[status.empty() ? "waiting" : status];
    unchecked += status == "completed" && !study::is_done(results) ? 1 : 0;
    const cluster::ResultsFolder run(results);
    if (const auto summary = status == "running" ? run.summary() : std::nullopt) {
      const cluster::ProgressLine line = run.last_progress();
      running += fmt::format("  {}: {}\n", study.describe(point), describe_progress(line, {}, *summary));
    }
  }
  std::vector<std::string> counts;
  counts.reserve(runs_by_status.size());
  for (const auto& [status, runs] : runs_by_status) {
    counts.push_back(fmt::format("{} {}", runs, status));
  }
  fmt::print("Study of {} over {}: {}.\n{}", counted(study.points.size(), "run"), fmt::join(study.keys, " and "),
             fmt::join(counts, ", "), running);
  if (unchecked > 0) {
    fmt::print("No verdict yet, since the checks' commands have not been run for {}.\n", counted(unchecked, "run"));
  } else {
    print_verdict(study, folder);
  }
  if (!is_locked(folder) && (runs_by_status["completed"] < study.points.size() || unchecked > 0)) {
    fmt::print("No command is running it. {} goes on with it.\n", resume_command(folder));
  }
}

}  // namespace simclock::cli

#include "cli/study_checkers.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/folders.h"
#include "base/parallel.h"
#include "cli/checkers.h"
#include "cli/completed_runs.h"
#include "cli/run_display.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "study/lanes.h"
#include "study/table.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Summary;

// Adds the files in and below `home`, but for those of results. False if there are too many, as in a home folder.
bool add_files_near(const fs::path& home, StudyCheckers::ChangeTimes& times) {
  constexpr size_t kMostEntries = 200'000;
  std::set<std::pair<dev_t, ino_t>> passed_over;
  struct stat status {};
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    if (fstat(output, &status) == 0) {
      passed_over.emplace(status.st_dev, status.st_ino);
    }
  }
  std::error_code closed;
  size_t entries = 0;
  for (std::deque folders{home}; !folders.empty(); folders.pop_front()) {
    for (fs::directory_iterator entry(folders.front(), closed), end; entry != end; entry.increment(closed)) {
      const fs::path& path = entry->path();
      if (++entries > kMostEntries) {
        return false;
      }
      if (stat(path.c_str(), &status) != 0 || passed_over.contains({status.st_dev, status.st_ino})) {
        continue;
      }
      // An installer may give a file its old time of writing, but not its old time of change.
      if (S_ISREG(status.st_mode)) {
        times[path] = {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
      } else if (S_ISDIR(status.st_mode) && !fs::exists(path / "summary.json", closed) &&
                 !fs::exists(path / study::kStudyFile, closed)) {
        passed_over.emplace(status.st_dev, status.st_ino);  // A link may lead back to it.
        folders.push_back(path);
      }
    }
  }
  return true;
}

// Of one that is damaged, the table says so.
bool has_verdict_of_a_command(const fs::path& results) try {
  const Summary summary = cluster::ResultsFolder(results).summary().value_or(Summary{});
  return std::ranges::any_of(summary.checks,
                             [](const auto& check) { return check.second.made_by || check.second.pending; });
} catch (const std::runtime_error&) {
  return false;
}

// No more than when each ran after its run. A checker may need a port, a file or the time of its `timeout` to itself.
size_t most_at_once(const study::Study& study, const fs::path& folder) {
  size_t most = std::max(cluster::measure_capacity(folder).cores, 1U);
  for (const study::Study& part : study.by_command(study.points)) {
    const study::Study here{.guests = part.guests, .local_hosts = part.local_hosts, .cores = part.cores};
    const bool takes_turns = !part.cluster_file.empty() && part.needs_whole_cluster;
    const size_t jobs = takes_turns ? 1 : part.jobs > 0 ? part.jobs : most;
    most = study::lanes_on_this_machine(here, std::min(most, jobs), folder)->most_at_once();
  }
  return most;
}

// Empty if it has passed, or has given no answer.
std::string way_it_has_failed(const verdict::Finding& check) {
  // A shell says so that it cannot run or find a program, as with another `PATH`.
  const bool lacked_a_program = check.way.ends_with("exited with 126") || check.way.ends_with("exited with 127");
  const bool has_answered =
      !lacked_a_program && !check.way.starts_with(verdict::kTimedOut) && !check.way.starts_with(verdict::kNotRun);
  return check.made_by && check.outcome == verdict::Outcome::kFailed && has_answered ? check.way : check.earlier_way;
}

bool has_failed_a_command(const fs::path& results) {
  return std::ranges::any_of(cluster::ResultsFolder(results).summary().value().checks,
                             [](const auto& check) { return !way_it_has_failed(check.second).empty(); });
}

}  // namespace

StudyCheckers::StudyCheckers(const study::Study& study, fs::path folder, const fs::path& old_scenario_file,
                             std::function<int()> interrupts)
    : study_(study),
      folder_(std::move(folder)),
      old_home_(without_dots(old_scenario_file.parent_path())),
      home_(without_dots(fs::path(study.scenario_file).parent_path())),
      interrupts_(std::move(interrupts)),
      changed_at_(look_at_files()) {}

std::optional<StudyCheckers::ChangeTimes> StudyCheckers::look_at_files() const {
  std::set<std::string> folders = study_.checker_folders;
  if (!folders.empty()) {
    folders.insert(home_);  // The scenario may have moved.
  }
  ChangeTimes times;
  const bool has_seen_all = std::ranges::all_of(folders, [&](const auto& each) { return add_files_near(each, times); });
  return has_seen_all ? std::optional(std::move(times)) : std::nullopt;
}

void StudyCheckers::judge_again() const {
  Time last_change;
  for (const auto& [file, time] : changed_at_.value_or(ChangeTimes{})) {
    last_change = std::max(last_change, time);
  }
  judge_all(std::max(last_change, last_removal()));
}

// A folder's own time would not do, since a checker's scratch file changes that too.
StudyCheckers::Time StudyCheckers::last_removal() const {
  Time last;
  std::istringstream names(cluster::read_if_there(folder_ / study::kWatchedFile));
  for (std::string name; std::getline(names, name, '\0');) {
    struct stat status {};
    fs::path path = home_ / name;
    if (stat(path.c_str(), &status) == 0) {
      continue;
    }
    while (path.has_relative_path() && stat((path = path.parent_path()).c_str(), &status) != 0) {
    }
    last = std::max(last, Time{status.st_ctim.tv_sec, status.st_ctim.tv_nsec});
  }
  return last;
}

void StudyCheckers::note_watched_files() const {
  const std::string within = home_ / "";
  std::string names;
  for (const auto& [file, time] : look_at_files().value_or(ChangeTimes{})) {
    names += file.substr(file.starts_with(within) ? within.size() : 0) + '\0';  // The scenario may move.
  }
  if (names != cluster::read_if_there(folder_ / study::kWatchedFile)) {
    // Some may lie in folders that are closed to other users.
    write_file_durably_with_mode(folder_ / study::kWatchedFile, as_view(names), 0600);
  }
}

void StudyCheckers::judge_again_if_changed() const {
  if (!changed_at_) {
    judge_all({});
  } else if (look_at_files() != changed_at_) {
    judge_all({std::numeric_limits<time_t>::max(), 0});
  }
}

void StudyCheckers::take_verdicts_back(const fs::path& results, Time last_change) const {
  cluster::ResultsFolder folder(results);
  folder.lock_again();
  struct stat judged {};
  const bool is_same_checker = stat((results / "summary.json").c_str(), &judged) != 0 ||
                               last_change < Time{judged.st_mtim.tv_sec, judged.st_mtim.tv_nsec};
  Summary summary = folder.summary().value();
  for (auto& [name, check] : summary.checks) {
    if (std::optional<verdict::Checker> command = check.pending ? check.pending : check.made_by) {
      if (command->folder == old_home_) {
        move_checker(*command, home_);
      }
      std::string earlier_way = is_same_checker ? way_it_has_failed(check) : "";
      check = verdict::pending(std::move(*command));
      check.earlier_way = std::move(earlier_way);
    }
  }
  folder.write(summary);
}

void StudyCheckers::judge_all(Time last_change) const {
  std::vector<fs::path> runs;
  for (const study::Point& point : study_.points) {
    if (const fs::path results = folder_ / study_.name_of(point); has_verdict_of_a_command(results)) {
      runs.push_back(results);
    }
  }
  if (runs.empty()) {
    return note_watched_files();
  }
  fmt::print(stderr, "Running the checks' commands again for {}\n", counted(runs.size(), "run"));
  const size_t at_once = most_at_once(study_, folder_);
  const auto for_each_run = [&](const std::function<void(const fs::path&)>& work) {
    in_parallel(runs.size(), at_once, [&](size_t run, size_t) { work(runs[run]); });
  };
  for_each_run([](const fs::path& results) {
    if (const auto damage = find_damage(results)) {
      throw std::runtime_error(fmt::format("{} cannot be judged again: {}\n{} gathers it again from its hosts",
                                           results.string(), *damage, resume_command(results, "collect")));
    }
  });
  const size_t unfailed =
      std::stable_partition(runs.begin(), runs.end(), std::not_fn(has_failed_a_command)) - runs.begin();
  // All go first, so that a crash leaves no old verdict beside a new one.
  for_each_run([&](const fs::path& results) { take_verdicts_back(results, last_change); });
  note_watched_files();
  study::write_tables(study_, study::tabulate(study_, folder_), folder_);
  const auto judge = [&](size_t first, size_t end, size_t threads) {
    in_parallel(end - first, threads, [&](size_t run, size_t) {
      if (Summary summary = cluster::ResultsFolder(runs[first + run]).summary().value(); interrupts_() == 0) {
        run_pending_checks(summary, runs[first + run], interrupts_);
      }
    });
  };
  // A checker's scratch file looks like a change to it, and another checker could hide a failure by writing there.
  const std::optional<ChangeTimes> before = unfailed < runs.size() ? look_at_files() : std::nullopt;
  const size_t tried = std::max<size_t>(unfailed, 1);
  judge(0, tried, at_once);
  judge(tried, runs.size(), before && look_at_files() != before ? 1 : at_once);
}

}  // namespace simclock::cli

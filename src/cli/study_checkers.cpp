#include "cli/study_checkers.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "base/folders.h"
#include "base/parallel.h"
#include "cli/checkers.h"
#include "cli/completed_runs.h"
#include "cli/run_display.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/results/results_folder.h"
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

bool StudyCheckers::may_have_changed() const { return !changed_at_ || look_at_files() != changed_at_; }

void StudyCheckers::take_verdicts_back(const fs::path& results) const {
  cluster::ResultsFolder folder(results);
  folder.lock_again();
  Summary summary = folder.summary().value();
  for (auto& [name, check] : summary.checks) {
    if (std::optional<verdict::Checker> command = check.pending ? check.pending : check.made_by) {
      if (command->folder == old_home_) {
        move_checker(*command, home_);
      }
      check = verdict::pending(std::move(*command));
    }
  }
  folder.write(summary);
}

void StudyCheckers::judge_again() const {
  std::vector<fs::path> runs;
  for (const study::Point& point : study_.points) {
    if (const fs::path results = folder_ / study_.name_of(point); has_verdict_of_a_command(results)) {
      runs.push_back(results);
    }
  }
  if (runs.empty()) {
    return;
  }
  fmt::print(stderr, "Running the checks' commands again for {}\n", counted(runs.size(), "run"));
  const size_t at_once = std::max<size_t>(core_count() / std::max(study_.cores, 1U), 1);
  const auto for_each_run = [&](const std::function<void(const fs::path&)>& work) {
    in_parallel(runs.size(), at_once, [&](size_t run, size_t) { work(runs[run]); });
  };
  for_each_run([](const fs::path& results) {
    if (const auto damage = find_damage(results)) {
      throw std::runtime_error(fmt::format("{} cannot be judged again: {}\n{} gathers it again from its hosts",
                                           results.string(), *damage, resume_command(results, "collect")));
    }
  });
  // All go first, so that a crash leaves no old verdict beside a new one.
  for_each_run([this](const fs::path& results) { take_verdicts_back(results); });
  study::write_tables(study_, study::tabulate(study_, folder_), folder_);
  for_each_run([this](const fs::path& results) {
    if (Summary summary = cluster::ResultsFolder(results).summary().value(); interrupts_() == 0) {
      run_pending_checks(summary, results, interrupts_);
    }
  });
}

}  // namespace simclock::cli

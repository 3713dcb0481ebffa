#include "study/trials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/child_process.h"
#include "base/error.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/results/results_folder.h"
#include "records/store/folder_tree.h"
#include "study/branches.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

fs::path make_scratch_folder() {
  std::string path = fs::temp_directory_path() / "simclock-trials-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw_errno("cannot make " + path);
  }
  return path;
}

void try_to_remove(const fs::path& folder) try { records::remove_tree(folder); } catch (const std::runtime_error&) {
  return;  // An agent that is dying may still write there. It is tried again at the end.
}

}  // namespace

Trials::Trials(uint64_t guests, uint32_t cores, std::function<int()> interrupts)
    : interrupts_(std::move(interrupts)),
      folder_(make_scratch_folder()),
      lanes_(lanes_on_this_machine({.guests = guests, .cores = cores}, SIZE_MAX, folder_)) {
  // So that the agents and workers of a trial that is abandoned can be waited for.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

Trials::~Trials() {
  abandon(0);
  for (const WallTime deadline = WallClock::now() + 10s;
       waitpid(-1, nullptr, WNOHANG) >= 0 && WallClock::now() < deadline;) {
    std::this_thread::sleep_for(200us);
  }
  try_to_remove(folder_);
}

void Trials::start(size_t number, const std::string& scenario, std::optional<Instant> until) {
  Trial trial{number, folder_ / std::to_string(started_++), lanes_->open({}, {}, 1)};
  fs::create_directory(trial.folder);
  replace_file(trial.folder / "scenario.yaml", as_view(scenario));
  std::vector<std::string> command{fs::read_symlink("/proc/self/exe"), "run", trial.folder / "scenario.yaml",
                                   until ? "--save" : "--out", trial.folder / "results"};
  std::ranges::copy(trial.lane->arguments, std::back_inserter(command));
  if (until) {
    command.push_back(fmt::format("--until={}ns", to_ns(*until)));
  }
  if (!warm_state_.empty()) {
    command.push_back("--warm-up=" + warm_state_.string());
  }
  const auto nothing = FileDescriptor::open("/dev/null", O_RDONLY);
  const auto log = FileDescriptor::open(trial.folder / "log", O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  trial.pid = start_child({.arguments = command,
                           .descriptors = {nothing.get(), log.get(), log.get()},
                           .cpus = until ? std::nullopt : trial.lane->cpus,
                           .environment = environment_of_trial(folder_, until.has_value())});
  running_.push_back(std::move(trial));
}

void Trials::abandon(size_t number) {
  running_.remove_if([&](const Trial& trial) {
    if (trial.number >= number) {
      kill(trial.pid, SIGKILL);
      waitpid(trial.pid, nullptr, 0);
      try_to_remove(trial.folder);
    }
    return trial.number >= number;
  });
}

std::optional<size_t> Trials::find_first(const Search& search) {
  size_t found = search.count;
  for (size_t next = 0; (next < found || !running_.empty()) && interrupts_() == 0;) {
    for (; next < found && running_.size() < most_at_once(); ++next) {
      if (const auto scenario = search.scenario(next)) {
        start(next, *scenario);
      }
    }
    const pid_t pid = waitpid(-1, nullptr, WNOHANG);
    const auto ended = std::ranges::find(running_, pid, &Trial::pid);
    if (ended == running_.end()) {
      std::this_thread::sleep_for(pid > 0 ? 0ms : 2ms);
      continue;
    }
    const Trial trial = std::move(*ended);
    running_.erase(ended);
    const auto summary = cluster::ResultsFolder(trial.folder / "results").summary();
    if (!summary || !summary->ended || cluster::has_pending_checks(*summary)) {
      throw std::runtime_error("a run did not reach its end:\n" + read_file(trial.folder / "log"));
    }
    if (search.is_sought(trial.number, *summary)) {
      abandon(found = trial.number);
    }
    try_to_remove(trial.folder);
  }
  abandon(0);
  return found < search.count ? std::optional(found) : std::nullopt;
}

void Trials::warm_up(const std::string& scenario, Instant until) {
  start(0, scenario, until);
  int status = 0;
  while (waitpid(running_.back().pid, &status, WNOHANG) == 0) {
    if (interrupts_() > 0) {
      return abandon(0);
    }
    std::this_thread::sleep_for(2ms);
  }
  fs::path unused = running_.back().folder / "results";
  running_.clear();
  warm_until_ = until;
  if (status == 0) {
    std::swap(unused, warm_state_);
  }
  if (!unused.empty()) {
    try_to_remove(unused);
  }
}

}  // namespace simclock::study

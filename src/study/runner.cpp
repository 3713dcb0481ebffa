#include "study/runner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <list>
#include <map>
#include <span>
#include <thread>

#include "base/child_process.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "cluster/agent/machine.h"
#include "cluster/results/results_folder.h"
#include "study/lanes.h"
#include "study/table.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr int kExitOfARefusal = 2;

// A `simclock` command that is under way.
struct Launch {
  const Point* point = nullptr;
  std::unique_ptr<StudyLane> lane;
  pid_t pid = 0;
};

std::unique_ptr<Lanes> lanes_for(const Study& study, size_t runs, const fs::path& folder) {
  return study.cluster_file.empty() || study.needs_whole_cluster ? lanes_on_this_machine(study, runs, folder)
                                                                 : lanes_on_the_cluster(study, runs);
}

// One that was stopped before it had saved anything may be unknown to its hosts, and has nothing to lose.
void clear_if_barely_begun(const fs::path& results) {
  const auto summary = cluster::ResultsFolder(results).summary();
  if ((!summary || (!summary->ended && summary->virtual_seconds == 0)) && status_of(results) != "running") {
    fs::remove_all(results);
  }
}

// Each run reads these, and simclock itself, afresh, so all would not be of one experiment if they changed.
class InputWatch {
 public:
  explicit InputWatch(const Study& study) {
    for (const fs::path& path : {fs::read_symlink("/proc/self/exe"), cluster::worker_program()}) {
      written_at_[path] = fs::last_write_time(path);
    }
    for (const auto& [path, hash] : study.inputs) {
      written_at_[path] = fs::last_write_time(path);
    }
  }

  [[nodiscard]] std::optional<fs::path> find_changed() const {
    std::error_code gone;
    const auto changed = std::ranges::find_if(
        written_at_, [&](const auto& input) { return fs::last_write_time(input.first, gone) != input.second; });
    return changed == written_at_.end() ? std::nullopt : std::optional(changed->first);
  }

 private:
  std::map<fs::path, fs::file_time_type> written_at_;
};

class StudyRunner {
 public:
  StudyRunner(const Study& study, std::span<const Point> points, const fs::path& folder)
      : study_(study), folder_(folder), inputs_(study), lanes_(lanes_for(study, points.size(), folder)) {
    for (const Point& point : points) {
      waiting_.push_back(&point);
    }
  }

  void run(const std::function<int()>& interrupts) {
    fmt::print(stderr, "Running {} {}{}, {} at a time\n", waiting_.size(),
               study_.varies_only_the_seed() ? "seed" : "combination", waiting_.size() == 1 ? "" : "s",
               lanes_->most_at_once());
    for (int passed_on = 0; !waiting_.empty() || !launches_.empty();) {
      for (; passed_on < interrupts(); ++passed_on) {
        interrupt();
      }
      launches_.remove_if([this](const Launch& launch) { return collect(launch); });
      while (interrupts() == passed_on && start_next()) {
      }
      std::this_thread::sleep_for(5ms);
    }
    if (!refusal_.empty() && completed_ == 0) {
      throw InputError(refusal_);
    }
    fmt::print(stderr, "{}", refusal_);
  }

 private:
  [[nodiscard]] fs::path results_of(const Point& point) const { return folder_ / study_.name_of(point); }
  [[nodiscard]] fs::path log_of(const Point& point) const { return results_of(point) += ".log"; }

  [[nodiscard]] std::vector<std::string> command_for(const Point& point, const StudyLane& lane) const {
    const std::string results = fs::absolute(results_of(point));
    if (fs::exists(results_of(point) / "summary.json")) {
      return {fs::read_symlink("/proc/self/exe"), "resume", results};
    }
    std::vector<std::string> command{fs::read_symlink("/proc/self/exe"), "run", "--out=" + results};
    command.insert(command.end(), study_.arguments.begin(), study_.arguments.end());
    command.insert(command.end(), lane.arguments.begin(), lane.arguments.end());
    for (size_t axis = 0; axis < point.size(); ++axis) {
      const std::string& key = study_.keys[axis];
      command.push_back(key == kSeedKey ? "--seed=" + point[axis] : fmt::format("--set={}={}", key, point[axis]));
    }
    return command;
  }

  void interrupt() {
    is_stopping_ = true;
    waiting_.clear();
    for (const Launch& launch : launches_) {
      kill(launch.pid, SIGINT);
    }
  }

  bool start_next() {
    if (waiting_.empty() || launches_.size() >= lanes_->most_at_once()) {
      return false;
    }
    const Point& point = *waiting_.front();
    if (const auto changed = inputs_.find_changed()) {
      fmt::print(stderr, "simclock: {} has changed, so no run from {} on is started\n", changed->string(),
                 study_.describe(point));
      waiting_.clear();
      return false;
    }
    clear_if_barely_begun(results_of(point));
    std::unique_ptr<StudyLane> lane = lanes_->open(results_of(point), waiting_.size());
    if (!lane) {
      return false;
    }
    waiting_.pop_front();
    const auto log = FileDescriptor::open(log_of(point), O_WRONLY | O_CREAT | O_APPEND);
    const pid_t pid = start_child({.arguments = command_for(point, *lane),
                                   .descriptors = {STDIN_FILENO, log.get(), log.get()},
                                   .cpus = lane->cpus,
                                   .folder = study_.working_folder});
    launches_.push_back({&point, std::move(lane), pid});
    return true;
  }

  // Returns whether it has ended.
  bool collect(const Launch& launch) {
    int status = 0;
    if (waitpid(launch.pid, &status, WNOHANG) == 0) {
      return false;
    }
    const Point& point = *launch.point;
    if (WIFEXITED(status) && WEXITSTATUS(status) == kExitOfARefusal) {
      if (!is_stopping_ && launch.lane->has_lost_a_host()) {
        waiting_.push_front(&point);
        return true;
      }
      refusal_ = fmt::format("{} was refused:\n{}", study_.describe(point), read_file(log_of(point)));
      waiting_.clear();
      return true;
    }
    // So that even a run that died before it made its folder has a row.
    fs::create_directories(results_of(point));
    const std::string outcome = status_of(results_of(point));
    completed_ += outcome == "completed" ? 1 : 0;
    fmt::print(stderr, "{}: {}{}\n", study_.describe(point), outcome,
               outcome == "failed" ? "; see " + log_of(point).string() : "");
    return true;
  }

  const Study& study_;
  const fs::path& folder_;
  InputWatch inputs_;
  std::unique_ptr<Lanes> lanes_;
  std::deque<const Point*> waiting_;
  std::list<Launch> launches_;
  bool is_stopping_ = false;
  size_t completed_ = 0;
  std::string refusal_;
};

}  // namespace

void run_points(const Study& study, const std::vector<Point>& points, const fs::path& folder,
                const std::function<int()>& interrupts) {
  StudyRunner(study, points, folder).run(interrupts);
}

}  // namespace simclock::study

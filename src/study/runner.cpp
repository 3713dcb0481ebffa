#include "study/runner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <span>
#include <thread>

#include "base/child_process.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "cluster/agent/machine.h"
#include "engine/plan/cost_model.h"
#include "study/table.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr int kExitOfARefusal = 2;

// Runs one point at a time, on cores of its own.
struct Lane {
  cpu_set_t cpus{};
  pid_t pid = 0;
  const Point* point = nullptr;
};

// Separate runs never wait for each other, so many narrow ones use the cores better than a few wide ones.
std::vector<Lane> make_lanes(const Study& study, size_t runs, const fs::path& folder) {
  const std::vector<int> cpus = cluster::allowed_cpus();
  const size_t by_memory =
      cluster::measure_capacity(folder).memory_bytes / (study.guests * engine::cost::kAssumedGuestBytes);
  const size_t most = study.uses_cluster ? 1 : std::min({runs, cpus.size() / study.least_cores, by_memory});
  std::vector<Lane> lanes(std::max<size_t>(most, 1));
  for (size_t i = 0; i < cpus.size(); ++i) {
    CPU_SET(cpus[i], &lanes[i * lanes.size() / cpus.size()].cpus);
  }
  return lanes;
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

class Runner {
 public:
  Runner(const Study& study, std::span<const Point> points, const fs::path& folder)
      : study_(study),
        folder_(folder),
        inputs_(study),
        waiting_(points),
        lanes_(make_lanes(study, points.size(), folder)) {}

  void run(const std::function<int()>& interrupts) {
    fmt::print(stderr, "Running {} {}{}, {} at a time\n", waiting_.size(),
               study_.varies_only_the_seed() ? "seed" : "combination", waiting_.size() == 1 ? "" : "s", lanes_.size());
    for (int passed_on = 0; !waiting_.empty() || std::ranges::any_of(lanes_, &Lane::pid);) {
      for (; passed_on < interrupts(); ++passed_on) {
        interrupt();
      }
      for (Lane& lane : lanes_) {
        collect(lane);
        refill(lane);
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

  [[nodiscard]] std::vector<std::string> command_for(const Point& point) const {
    const std::string results = fs::absolute(results_of(point));
    if (fs::exists(results_of(point) / "summary.json")) {
      return {fs::read_symlink("/proc/self/exe"), "resume", results};
    }
    std::vector<std::string> command{fs::read_symlink("/proc/self/exe"), "run", "--out=" + results};
    command.insert(command.end(), study_.arguments.begin(), study_.arguments.end());
    for (size_t axis = 0; axis < point.size(); ++axis) {
      const std::string& key = study_.keys[axis];
      command.push_back(key == kSeedKey ? "--seed=" + point[axis] : fmt::format("--set={}={}", key, point[axis]));
    }
    return command;
  }

  void interrupt() {
    waiting_ = {};
    for (const Lane& lane : lanes_) {
      if (lane.pid != 0) {
        kill(lane.pid, SIGINT);
      }
    }
  }

  void refill(Lane& lane) {
    if (lane.pid != 0 || waiting_.empty()) {
      return;
    }
    if (const auto changed = inputs_.find_changed()) {
      fmt::print(stderr, "simclock: {} has changed, so no run from {} on is started\n", changed->string(),
                 study_.describe(waiting_.front()));
      waiting_ = {};
      return;
    }
    lane.point = &waiting_.front();
    waiting_ = waiting_.subspan(1);
    const auto log = FileDescriptor::open(log_of(*lane.point), O_WRONLY | O_CREAT | O_APPEND);
    lane.pid = start_child({.arguments = command_for(*lane.point),
                            .descriptors = {STDIN_FILENO, log.get(), log.get()},
                            .cpus = lane.cpus,
                            .folder = study_.working_folder});
  }

  void collect(Lane& lane) {
    int status = 0;
    if (lane.pid == 0 || waitpid(lane.pid, &status, WNOHANG) == 0) {
      return;
    }
    lane.pid = 0;
    const Point& point = *lane.point;
    if (WIFEXITED(status) && WEXITSTATUS(status) == kExitOfARefusal) {
      refusal_ = fmt::format("{} was refused:\n{}", study_.describe(point), read_file(log_of(point)));
      waiting_ = {};
      return;
    }
    // So that even a run that died before it made its folder has a row.
    fs::create_directories(results_of(point));
    const std::string outcome = status_of(results_of(point));
    completed_ += outcome == "completed" ? 1 : 0;
    fmt::print(stderr, "{}: {}{}\n", study_.describe(point), outcome,
               outcome == "failed" ? "; see " + log_of(point).string() : "");
  }

  const Study& study_;
  const fs::path& folder_;
  InputWatch inputs_;
  std::span<const Point> waiting_;
  std::vector<Lane> lanes_;
  size_t completed_ = 0;
  std::string refusal_;
};

}  // namespace

void run_points(const Study& study, const std::vector<Point>& points, const fs::path& folder,
                const std::function<int()>& interrupts) {
  Runner(study, points, folder).run(interrupts);
}

}  // namespace simclock::study

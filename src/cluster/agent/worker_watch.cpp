#include "cluster/agent/worker_watch.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "cluster/agent/hindrance.h"
#include "cluster/agent/idle_cores.h"
#include "cluster/agent/machine.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

// Between two glances. A thread that merely waits for a core has one sooner.
constexpr Duration kGapThatIsAnAbsence = 20ms;

}  // namespace

void WorkerWatch::glance(const engine::HostProgress& progress, WallTime now) {
  if (const Duration gap = now - std::exchange(glanced_at_, now); gap > kGapThatIsAnAbsence) {
    usage_.absent += gap;
  }
  if (!progress.workers.empty()) {
    hindrances_.push_back(find_hindrance(progress));
  }
  const Duration span = now - std::exchange(tasks_seen_at_, now);
  for (const engine::WorkerProgress& worker : progress.workers) {
    tasks_[task_of(worker, progress)] += span;
    if (worker.running) {
      seen_running_.push_back(*worker.running);
    }
  }
}

const WorkerUsage& WorkerWatch::measure() {
  usage_ = {.absent = usage_.absent, .machine = measure_machine_time()};
  std::istringstream children(read_if_offered(fmt::format("/proc/self/task/{}/children", gettid())));
  std::vector<pid_t> workers;
  for (pid_t worker = 0; children >> worker;) {
    workers.push_back(worker);
    int64_t running = 0;
    int64_t queued = 0;
    std::istringstream(read_if_offered(fmt::format("/proc/{}/schedstat", worker))) >> running >> queued;
    usage_.running += Duration(running);
    usage_.queued += Duration(queued);
  }
  memory_.watch(std::move(workers));
  usage_.memory_bytes = memory_.bytes();
  // Reading a busy worker's files can take long, and is no absence.
  glanced_at_ = WallClock::now();
  return usage_;
}

Heartbeat WorkerWatch::next_heartbeat(engine::HostProgress progress, std::optional<CoreCount> cores) {
  usage_.peak_memory_bytes = memory_.peak_bytes();
  return {std::move(progress),      usage_, std::exchange(seen_running_, {}), std::exchange(hindrances_, {}), cores,
          std::exchange(tasks_, {})};
}

}  // namespace simclock::cluster

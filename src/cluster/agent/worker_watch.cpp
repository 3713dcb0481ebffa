#include "cluster/agent/worker_watch.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "cluster/agent/machine.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

// Between two glances. A thread that merely waits for a core has one sooner.
constexpr Duration kGapThatIsAnAbsence = 20ms;

// A guest's own processes are left out: there may be thousands, and they share most of their pages.
WorkerUsage usage_of(pid_t worker) {
  int64_t running = 0;
  int64_t queued = 0;
  std::istringstream(read_if_there(fmt::format("/proc/{}/schedstat", worker))) >> running >> queued;
  WorkerUsage usage{.running = Duration(running), .queued = Duration(queued)};
  for (const char* kind : {"RssAnon:", "RssShmem:"}) {
    usage.memory_bytes += number_in(fmt::format("/proc/{}/status", worker), kind).value_or(0) * 1024;
  }
  return usage;
}

}  // namespace

void WorkerWatch::glance(const engine::HostProgress& progress, WallTime now) {
  if (const Duration gap = now - std::exchange(glanced_at_, now); gap > kGapThatIsAnAbsence) {
    usage_.absent += gap;
  }
  for (const engine::WorkerProgress& worker : progress.workers) {
    if (worker.running) {
      seen_running_.push_back(*worker.running);
    }
  }
}

const WorkerUsage& WorkerWatch::measure() {
  usage_ = {.absent = usage_.absent};
  std::istringstream children(read_if_there(fmt::format("/proc/self/task/{}/children", gettid())));
  for (pid_t worker = 0; children >> worker;) {
    const WorkerUsage its = usage_of(worker);
    usage_.memory_bytes += its.memory_bytes;
    usage_.running += its.running;
    usage_.queued += its.queued;
  }
  // Reading a busy worker's files can take long, and is no absence.
  glanced_at_ = WallClock::now();
  return usage_;
}

Heartbeat WorkerWatch::next_heartbeat(engine::HostProgress progress) {
  return {std::move(progress), usage_, std::exchange(seen_running_, {})};
}

}  // namespace simclock::cluster

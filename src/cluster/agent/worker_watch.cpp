#include "cluster/agent/worker_watch.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <iterator>
#include <sstream>
#include <utility>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

constexpr Duration kCompareEvery = 1s;
constexpr Duration kLeastWaitToUnpin = 100ms;

std::vector<pid_t> children_of(pid_t process, pid_t thread) {
  std::istringstream children(read_if_there(fmt::format("/proc/{}/task/{}/children", process, thread)));
  return {std::istream_iterator<pid_t>(children), {}};
}

// A guest's own processes are left out: there may be thousands, and they share most of their pages.
WorkerUsage measure(pid_t worker) {
  int64_t running = 0;
  int64_t queued = 0;
  std::istringstream(read_if_there(fmt::format("/proc/{}/schedstat", worker))) >> running >> queued;
  WorkerUsage usage{.running = Duration(running), .queued = Duration(queued)};
  for (const char* kind : {"RssAnon:", "RssShmem:"}) {
    usage.memory_bytes += number_in(fmt::format("/proc/{}/status", worker), kind).value_or(0) * 1024;
  }
  return usage;
}

void unpin(pid_t process) {
  cpu_set_t allowed{};
  cpu_set_t present{};
  sched_getaffinity(getpid(), sizeof allowed, &allowed);
  sched_getaffinity(process, sizeof present, &present);
  if (!CPU_EQUAL(&allowed, &present) && sched_setaffinity(process, sizeof allowed, &allowed) == 0) {
    for (const pid_t child : children_of(process, process)) {
      unpin(child);
    }
  }
}

}  // namespace

WorkerUsage WorkerWatch::look(WallTime now) {
  const bool compare = now >= compared_at_ + kCompareEvery;
  compared_at_ = compare ? now : compared_at_;
  WorkerUsage total;
  for (const pid_t worker : children_of(getpid(), gettid())) {
    const WorkerUsage usage = measure(worker);
    total = {total.memory_bytes + usage.memory_bytes, total.running + usage.running, total.queued + usage.queued};
    if (compare) {
      const WorkerUsage before = std::exchange(compared_with_[worker], usage);
      if (usage.queued - before.queued > std::max(usage.running - before.running, kLeastWaitToUnpin)) {
        unpin(worker);
      }
    }
  }
  return total;
}

}  // namespace simclock::cluster

#include "cluster/agent/worker_usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

// A guest's own processes are left out: there may be thousands, and they share most of their pages.
void add_worker(WorkerUsage& usage, pid_t worker) {
  for (const char* kind : {"RssAnon:", "RssShmem:"}) {
    usage.memory_bytes += number_in(fmt::format("/proc/{}/status", worker), kind).value_or(0) * 1024;
  }
  int64_t running = 0;
  int64_t queued = 0;
  std::istringstream(read_if_there(fmt::format("/proc/{}/schedstat", worker))) >> running >> queued;
  usage.running += Duration(running);
  usage.queued += Duration(queued);
}

}  // namespace

WorkerUsage measure_workers() {
  WorkerUsage usage;
  std::istringstream children(read_if_there("/proc/thread-self/children"));
  for (pid_t worker = 0; children >> worker;) {
    add_worker(usage, worker);
  }
  return usage;
}

}  // namespace simclock::cluster

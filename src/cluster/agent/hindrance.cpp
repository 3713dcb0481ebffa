#include "cluster/agent/hindrance.h"

#include <algorithm>

namespace simclock::cluster {

Hindrance find_hindrance(const engine::HostProgress& progress) {
  // Workers that hold for a checkpoint show one clock, and those that are still writing it are the ones to blame.
  auto worker = std::ranges::min_element(progress.workers, {}, [](const engine::WorkerProgress& each) {
    return std::pair(each.clock, each.task >= Task::kKeepingStep);
  });
  // The workers were not all read at one moment, so the chain of waiting may be a circle.
  for (size_t step = 0; worker->waiting_for && step < progress.workers.size(); ++step) {
    worker = std::ranges::find(progress.workers, worker->waiting_for, &engine::WorkerProgress::worker);
    if (worker == progress.workers.end()) {
      return {Task::kOtherHosts};
    }
  }
  return {worker->task, worker->running};
}

Task task_of(const engine::WorkerProgress& worker, const engine::HostProgress& progress) {
  if (!worker.waiting_for) {
    return worker.task;
  }
  const bool is_near = std::ranges::count(progress.workers, worker.waiting_for, &engine::WorkerProgress::worker) > 0;
  return is_near ? Task::kKeepingStep : Task::kOtherHosts;
}

}  // namespace simclock::cluster

#include "cluster/agent/run_threads.h"

#include <thread>

namespace simclock::cluster {

void RunThreads::post(const std::string& run, std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  Queue& queue = queues_[run];
  if (queue.threads < most_for_a_run_) {
    std::thread([this, run] {
      while (const auto next = next_task(run)) {
        next();
      }
    }).detach();
    ++queue.threads;
  }
  queue.tasks.push_back(std::move(task));
}

std::function<void()> RunThreads::next_task(const std::string& run) {
  const std::scoped_lock lock(mutex_);
  Queue& queue = queues_.at(run);
  std::function<void()> task;
  if (!queue.tasks.empty()) {
    task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
  } else if (--queue.threads == 0) {
    queues_.erase(run);
  }
  return task;
}

}  // namespace simclock::cluster

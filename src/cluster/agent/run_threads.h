#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>

namespace simclock::cluster {

// Runs each run's tasks in turn on a few threads, which last only while there are any. So a run whose disk has hung
// holds up no other. Any thread may call it, and it must never be destroyed while it has tasks.
class RunThreads {
 public:
  explicit RunThreads(size_t most_for_a_run) : most_for_a_run_(most_for_a_run) {}

  // `task` must not throw. Throws std::system_error if no thread can be had.
  void post(const std::string& run, std::function<void()> task);

 private:
  struct Queue {
    std::deque<std::function<void()>> tasks;
    size_t threads = 0;
  };

  // Null ends the thread that asks.
  std::function<void()> next_task(const std::string& run);

  size_t most_for_a_run_;
  std::mutex mutex_;
  std::map<std::string, Queue> queues_;
};

}  // namespace simclock::cluster

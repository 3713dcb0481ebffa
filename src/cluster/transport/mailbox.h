#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <stop_token>
#include <thread>

#include "base/time.h"

namespace simclock::cluster {

// Tasks that any thread posts, for one thread to run in order. State that only these tasks touch needs no lock.
class Mailbox {
 public:
  using Task = std::function<void()>;

  void post(Task task) { post_all({&task, 1}); }
  // It moves from them.
  void post_all(std::span<Task> tasks) {
    if (!tasks.empty()) {
      const std::scoped_lock lock(mutex_);
      std::ranges::move(tasks, std::back_inserter(tasks_));
      posted_.notify_one();
    }
  }

  // Waits up to `limit` for a task, and runs it. Returns whether there was one.
  bool run_next(Duration limit, const std::stop_token& stop = {}) {
    std::unique_lock lock(mutex_);
    if (!posted_.wait_for(lock, stop, limit, [this] { return !tasks_.empty(); })) {
      return false;
    }
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    return true;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Task> tasks_;
};

// A mailbox with its own thread. Destroying it asks the running task to stop, and drops the rest.
class MailboxThread {
 public:
  // `task` must not throw.
  void post(std::function<void(const std::stop_token&)> task) {
    mailbox_.post([stop = thread_.get_stop_token(), task = std::move(task)] { task(stop); });
  }

  // Returns once what has been posted so far is done.
  void drain();

 private:
  Mailbox mailbox_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      mailbox_.run_next(kForever, stop);
    }
  }};
};

// Returns false, and early, if asked to stop.
bool sleep_for(Duration span, const std::stop_token& stop);

}  // namespace simclock::cluster

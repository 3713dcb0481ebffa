#pragma once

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

  struct Letter {
    Task task;
    bool is_urgent = false;  // It overtakes all that are not.
  };

  void post(Task task) {
    Letter letter{std::move(task)};
    post_all({&letter, 1});
  }
  // It moves from them.
  void post_all(std::span<Letter> letters);

  // Both wait up to `limit` for a task, and run it. They return whether there was one.
  bool run_next(Duration limit, const std::stop_token& stop = {}) { return run_one(limit, stop, false); }
  bool run_next_urgent(Duration limit) { return run_one(limit, {}, true); }

 private:
  bool run_one(Duration limit, const std::stop_token& stop, bool must_be_urgent);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Task> urgent_;
  std::deque<Task> others_;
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

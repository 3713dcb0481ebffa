#pragma once

#include <csignal>
#include <map>
#include <optional>

#include "base/time.h"
#include "guest/kernel/core/timer.h"

namespace simclock::kernel {

class Process;

// A timer that signals a process: an itimer, or one from timer_create.
class SignalTimer final : private Timer {
 public:
  struct Setting {
    Duration remaining{};  // Zero if it is off.
    Duration interval{};
  };

  // It sends `signal`, unless its number is 0, to thread `tid`, or to the process if that is 0.
  SignalTimer(Process& process, int clock, const siginfo_t& signal, int tid);

  [[nodiscard]] Setting setting() const;
  // If `absolute`, `remaining` is a reading of the timer's clock.
  void start(const Setting& setting, bool absolute);

  // Counts the expiries that its signal has stood for while it was pending.
  void on_signal_taken(siginfo_t& info);
  [[nodiscard]] int last_overrun() const { return last_overrun_; }

 private:
  void on_expiry() override;
  // Moves the expiry past the present, and returns how many times it came due.
  int64_t catch_up();
  void schedule(Duration least_wait = {});
  [[nodiscard]] bool signal_is_pending() const;
  void send();

  Process& process_;
  int named_clock_;
  int clock_;
  int tid_;
  siginfo_t signal_;
  std::optional<Duration> expiry_;  // A reading of the clock.
  Duration interval_{};
  uint64_t signals_sent_ = 0;
  int64_t overrun_ = 0;
  int last_overrun_ = 0;
};

class ProcessTimers {
 public:
  static ProcessTimers& of(Process& process);

  void on_signal_taken(siginfo_t& info);

  std::map<int, SignalTimer> itimers;  // By ITIMER_REAL and its like.
  std::map<int, SignalTimer> created;  // By id. An exec deletes them.
  int next_id = 0;
};

}  // namespace simclock::kernel

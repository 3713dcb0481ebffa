#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace simclock::kernel {

class TimerQueue;

// Fires at its own instant of true virtual time. Timers due together fire in the order in which they were set.
// Destroying one cancels it.
class Timer {
 public:
  explicit Timer(TimerQueue& queue) : queue_(queue) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  virtual ~Timer() { cancel(); }

  // Replaces any earlier setting. kNever cancels, and a past instant means now.
  void set(Instant deadline);
  void cancel();
  [[nodiscard]] Instant deadline() const { return deadline_; }

 private:
  friend class TimerQueue;
  virtual void on_expiry() = 0;

  TimerQueue& queue_;
  Instant deadline_ = kNever;
  uint32_t position_ = 0;
};

class TimerQueue {
 public:
  [[nodiscard]] Instant next_deadline() const { return heap_.empty() ? kNever : heap_.front().deadline; }
  void fire_next();

 private:
  friend class Timer;
  struct Entry {
    Instant deadline;
    uint64_t order;
    Timer* timer;
  };

  std::vector<Entry> heap_;
  uint64_t next_order_ = 0;
};

}  // namespace simclock::kernel

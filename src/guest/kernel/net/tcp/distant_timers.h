#pragma once

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/timer.h"

namespace simclock::kernel {

// Timers that are seconds away, such as keepalive and TIME_WAIT. There may be one for every connection, so they stay
// out of the kernel's queue, where each near timer would have to push its way through them.
class DistantTimers final : private Timer {
 public:
  explicit DistantTimers(Kernel& kernel) : Timer(kernel.timers()), kernel_(kernel) {}

  // Timers are made on this queue, and set through set_no_later_than, in the guest's own time.
  TimerQueue& queue() { return distant_; }

  void set_no_later_than(Timer& timer, Instant due) {
    if (due < timer.deadline()) {
      timer.set(due);
      arm();
    }
  }

 private:
  void on_expiry() override {
    if (distant_.next_deadline() <= armed_for_) {
      distant_.fire_next();
    }
    arm();
  }

  void arm() {
    armed_for_ = distant_.next_deadline();
    set(kernel_.true_instant(armed_for_));
  }

  Kernel& kernel_;
  TimerQueue distant_;
  Instant armed_for_ = kNever;  // The timer that was due then may have been cancelled since.
};

}  // namespace simclock::kernel

#pragma once

#include "guest/kernel/core/timer.h"
#include "guest/kernel/cpu/resting_threads.h"

namespace simclock::kernel {

// Applies `cpu.quota` as Linux applies a cgroup's cpu.max: once the guest's threads have had their time for a period,
// none gets a core until the next. See journal/decisions/kernel/cpu-quota.md.
//
// It is in no step's way. It looks at the time that has been used whenever all cores together could have used the rest.
class CpuQuota final : private Timer {
 public:
  CpuQuota(Kernel& kernel, RestingThreads& resting);

  // In thousandths of a core, or 0 for no limit. A new value brings a full budget, as on Linux.
  void follow(uint32_t thousandths);
  // After each step or event. An idle guest has no timer, so that it can sleep for as long as it likes.
  void note_dispatch() {
    if (sleeps_ && kernel_.scheduler().runnable_count() > 0) [[unlikely]] {
      sleeps_ = false;
      set(kernel_.now());
    }
  }

 private:
  void on_expiry() override;
  Duration take_used();
  void set_throttled(bool throttled);

  Kernel& kernel_;
  bool sleeps_ = false;
  RestingThreads& resting_;
  Instant period_ends_;
  Duration left_{};     // Below 0 if the threads have had too much, which the next period makes up for.
  Duration counted_{};  // Of all the cores' time.
  Instant throttled_since_;
};

}  // namespace simclock::kernel

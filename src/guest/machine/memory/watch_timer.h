#pragma once

#include "base/time.h"

namespace simclock::machine {

// Adds up the real time of the faults that a StoreWatch causes, which a guest that is charged real time must not pay
// for.
class WatchTimer {
 public:
  using Clock = Duration (*)();

  // Faults are timed only between these two.
  void start(Clock clock) { clock_ = clock; }
  Duration stop();

  // Round the handling of one. The host's time to deliver it is added.
  [[nodiscard]] Duration begin_fault() const { return clock_ != nullptr ? clock_() : 0ns; }
  void end_fault(Duration began);

 private:
  Clock clock_ = nullptr;
  Duration spent_{};
};

}  // namespace simclock::machine

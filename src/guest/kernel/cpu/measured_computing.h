#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/burst.h"
#include "guest/kernel/cpu/speed.h"

namespace simclock::kernel {

// `cpu: measured`: code takes the real CPU time that it took, less what entering it, timing it and its traps take.
class MeasuredComputing {
 public:
  explicit MeasuredComputing(Kernel& kernel);

  Burst run(Thread& thread);
  void set_speed(uint32_t thousandths) { speed_ = Speed(thousandths); }

 private:
  std::optional<machine::Stop> look_for_spin(Thread& thread);
  Burst run_timed(Thread& thread, Duration began);
  Burst run_briefly(Thread& thread);
  void time_an_empty_burst(Thread& thread);

  Kernel& kernel_;
  Speed speed_;
  Random random_;
  Duration timing_;           // What two readings of the CPU clock show with nothing between them.
  Duration overhead_;         // The same round an empty burst.
  Duration cost_of_alarm_{};  // Of setting it, on average.
  Duration undercharged_{};   // Noise makes some bursts seem to take less than nothing.
  uint32_t clock_reads_ = 0;
};

}  // namespace simclock::kernel

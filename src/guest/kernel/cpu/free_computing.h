#pragma once

#include <cstdint>

#include "base/time.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/burst.h"
#include "guest/kernel/cpu/hidden_load.h"
#include "guest/kernel/cpu/speed.h"

namespace simclock::kernel {

// `cpu: free`: code takes no time. This decides when a thread that makes no call must give up the core.
//
// A burst is what a thread runs from one call, clock read or fault to the next. It takes no time, unless it passes
// kFreeInstructions while something else in the guest could happen. Its process is then sliced: its bursts
// stop after each kSliceCost's worth.
class FreeComputing {
 public:
  static constexpr int64_t kFreeInstructions = int64_t{1} << 34;
  static constexpr Duration kSliceCost = 50us;
  static constexpr int32_t kInstructionsInASlice = 4 * kSliceCost.count();

  explicit FreeComputing(Kernel& kernel)
      : kernel_(kernel),
        machine_(kernel.machine()),
        speed_(kernel.spec().cpu.speed_thousandths),
        hidden_load_(kernel.spec().cpu.cores) {}

  void set_speed(uint32_t thousandths) { speed_ = Speed(thousandths); }
  Burst run(Thread& thread);

  // What the profile would have charged.
  void note_kernel_work(Duration work) {
    if ((kernel_work_ += work) > 1ms) [[unlikely]] {
      note_hidden_work(std::exchange(kernel_work_, 0ns));
    }
  }
  HiddenLoad& hidden_load() { return hidden_load_; }
  // Whether a burst has been so long that it mattered whether any event was to come.
  [[nodiscard]] bool has_looked_ahead() const { return has_looked_ahead_; }

 private:
  [[nodiscard]] bool is_alone() const;

  machine::Stop run_until_a_look(Thread& thread);
  // Looks for a spin every so often. kCounted means that the process has to be sliced.
  machine::Stop run_long(Thread& thread);
  machine::Stop run_slice(Thread& thread);
  // After a look of so many steps.
  machine::Stop count(Thread& thread, int32_t instructions, uint32_t look_steps);
  void sample_real_cpu();
  void note_hidden_work(Duration work);
  // For time that was charged, or spent in finding a spin.
  void forget_real_cpu() { sampled_ = Duration{machine_.real_cpu_ns()}; }

  Kernel& kernel_;
  machine::Machine& machine_;
  Speed speed_;
  Duration sampled_{};
  Duration kernel_work_{};  // That hidden_load_ has yet to hear of.
  HiddenLoad hidden_load_;
  mutable bool has_looked_ahead_ = false;
};

}  // namespace simclock::kernel

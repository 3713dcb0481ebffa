#pragma once

#include <array>
#include <variant>
#include <vector>

#include "base/time.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/free_computing.h"
#include "guest/kernel/cpu/measured_computing.h"
#include "guest/kernel/cpu/modelled_computing.h"
#include "guest/kernel/cpu/quota.h"
#include "guest/kernel/cpu/resting_threads.h"
#include "guest/kernel/cpu/speed.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {

// Fills the worker's table of system calls. Call it once, before any guest exists.
void register_syscalls();

// Takes the steps of a guest's threads, one at a time whatever their cores, and charges for them by the guest's model.
// It keeps no stack between steps.
class Cpu {
 public:
  // All that `cpu: free` charges.
  static constexpr Duration kFlatCallCost = 500ns;
  static constexpr Duration kFlatClockReadCost = 25ns;

  // Linux's long calls look every so often for a thread that should have the core. This is at `cpu.speed` 1.
  static constexpr Duration kLongestUnbrokenWork = 500us;

  explicit Cpu(Kernel& kernel);
  // Takes on this `cpu.speed`, and the kernel's clocks as they now are.
  void follow(uint32_t speed_thousandths);
  void set_quota(uint32_t thousandths) { quota_.follow(thousandths); }
  void set_paused(bool paused);

  // Takes the step that the scheduler has next. Guest code may read its clock up to, but not at, `limit`.
  // If another address space needs the turn first, does nothing and returns it.
  machine::AddressSpace* step(Instant limit);
  // After each step or event: charges the kernel's work to a core, and finds cores for woken threads.
  void dispatch();
  void watch_quota() { quota_.note_dispatch(); }

  // Before each step or event, which may read a CPU clock.
  void book_time() {
    kernel_.scheduler().book_kernel_work(kernel_.now());
    resting_.charge();
  }

  void trace_footprint(Footprint& footprint) const {
    footprint.add_between(this, &resting_);
    footprint.add(&resting_, kCacheLine / 2);
    footprint.add(last_pids_.front());
    footprint.add(clock_.now);
  }

  // Whether the worker wants calls traced. It may differ after a restore.
  void set_traced(bool traced) { traced_ = traced; }
  void sample_with(StackSampler& stacks) {
    if (auto* modelled = std::get_if<ModelledComputing>(&computing_)) {
      modelled->stacks = &stacks;
    }
  }
  [[nodiscard]] uint64_t system_calls() const { return system_calls_; }
  [[nodiscard]] const RestingThreads& resting() const { return resting_; }
  // Null under another model.
  FreeComputing* free_computing() { return std::get_if<FreeComputing>(&computing_); }

 private:
  using Computing = std::variant<ModelledComputing, FreeComputing, MeasuredComputing>;
  static Computing computing_for(Kernel& kernel);
  [[nodiscard]] bool is_free() const { return std::holds_alternative<FreeComputing>(computing_); }

  // Having paid what they can by now.
  std::vector<Thread*> settled_threads();

  void resume(Thread& thread, Instant limit);
  void run_guest_code(Thread& thread, Instant limit);
  CpuTime on_stop(Thread& thread, const machine::Stop& stop);
  CpuTime cost_of_entering(scenario::Price price);
  void on_fault(Thread& thread, const machine::Stop& fault);
  void owe_kernel_work(Thread& thread, Duration work);
  [[nodiscard]] bool must_compete_for_a_core() const;
  CpuTime on_spin(Thread& thread, uint64_t loop);

  void attempt_call(Thread& thread);
  void interrupt_call(Thread& thread);
  void run_handler(Thread& thread, const siginfo_t& info, SignalSet mask_to_restore);
  void exit(Thread& thread);
  bool has_paid_to_leave(Thread& thread);

  Kernel& kernel_;
  machine::ClockPage& clock_;
  uint64_t system_calls_ = 0;
  Instant last_progress_;  // When a thread last stopped for a call, or in a long computation.
  Speed speed_;
  int last_tid_ = 0;
  bool traced_ = false;
  Computing computing_;
  CpuQuota quota_{kernel_, resting_};
  RestingThreads resting_;
  std::array<int, scenario::Cpu::kMaxCores> last_pids_{};  // For each core.
};

}  // namespace simclock::kernel

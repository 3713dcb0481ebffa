#pragma once

#include "base/time.h"
#include "guest/kernel/computation.h"
#include "guest/kernel/core/thread.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {

// Fills the worker's table of system calls. Call it once, before any guest exists.
void register_syscalls();

// A guest's one core. It takes one step of one thread at a time, and keeps no stack between steps.
class Cpu {
 public:
  static constexpr Duration kCallCost = 500ns;
  static constexpr Duration kClockReadCost = 25ns;
  static constexpr Duration kSlowClockReadCost = kClockReadCost + 1us;
  static constexpr int kQuickReadsAfterCall = 16;
  static constexpr int kQuickReadsAfterSlowOne = 6;

  explicit Cpu(Kernel& kernel);

  // When it takes its next step, or kNever if no thread wants it.
  [[nodiscard]] Instant next_step() const { return kernel_.scheduler().idle() ? kNever : busy_until_; }

  // Takes that step. Guest code may read its clock up to, but not at, `limit`.
  // If another address space needs the turn first, does nothing and returns it.
  machine::AddressSpace* step(Instant limit);

  // Takes what the kernel has charged outside any thread from the core.
  void pay_for_interrupt();

  // Whether the worker wants calls traced. It may differ after a restore.
  void set_traced(bool traced) { traced_ = traced; }
  [[nodiscard]] uint64_t system_calls() const { return system_calls_; }
  Computation& computation() { return computation_; }

 private:
  void resume(Thread& thread, Instant limit);
  void run_guest_code(Thread& thread, Instant limit);
  void on_stop(Thread& thread, const machine::Stop& stop);
  Duration charge_clock_read();
  void occupy(Thread& thread, Duration span);
  void on_fault(Thread& thread, const machine::Stop& fault);
  void rest_from_spin(Thread& thread);
  void end_rest(Thread& thread);

  void attempt_call(Thread& thread);
  void interrupt_call(Thread& thread);
  void run_handler(Thread& thread, const siginfo_t& info, SignalSet mask_to_restore);
  void exit(Thread& thread);

  Kernel& kernel_;
  machine::ClockPage& clock_;
  Instant busy_until_;
  uint64_t system_calls_ = 0;
  Duration quick_reading_left_ = kQuickReadsAfterCall * kClockReadCost;
  int last_tid_ = 0;
  bool traced_ = false;
  bool measured_;
  bool pays_for_kernel_;
  Computation computation_;
};

}  // namespace simclock::kernel

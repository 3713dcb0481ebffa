#pragma once

#include <signal.h>
#include <ucontext.h>

#include <cstdint>

#include "guest/machine/context.h"
#include "guest/machine/switch.h"

namespace simclock::machine {

struct CaughtSignal {
  int signal = 0;
  int code = 0;
  uint64_t address = 0;
  uint64_t error = 0;
  uint64_t trap = 0;
};

// The real CPU, lent to one guest thread at a time.
class Cpu {
 public:
  static constexpr uint64_t kTrapFlag = 0x100;

  // Throws InputError if the CPU cannot do all that guests are told it can.
  static void prepare();

  static uint64_t resume_address(const Context& context) {
    return context.registers.rip == context.stopped_at_ ? context.resume_at_ : context.registers.rip;
  }

  // Runs the thread until it leaves by a stub, the vDSO or a signal.
  static Exit resume(Context& context) {
    if (context.extended_ || context.has_wide_state_ || context.registers.gs_base != simclock_switch.gs_base)
        [[unlikely]] {
      return finish(context, resume_unusual(context));
    }
    return finish(context, simclock_enter(&context, resume_address(context), nullptr, 0));
  }

  // In a handler that interrupted guest code: stores the thread's state and makes `resume` return kSignal.
  // It skips sigreturn, which is a large part of a signal's cost.
  [[noreturn]] static void leave_by_signal(const siginfo_t& info, const ucontext_t& frame);
  static const CaughtSignal& caught();

 private:
  static Exit finish(Context& context, Exit exit) {
    if (exit == Exit::kSignal || context.extended_) [[unlikely]] {
      finish_unusual(context, exit);
    }
    return exit;
  }
  static Exit resume_unusual(Context& context);
  static void finish_unusual(Context& context, Exit exit);
};

}  // namespace simclock::machine

#pragma once

#include <signal.h>
#include <ucontext.h>

#include <cstdint>

#include "guest/machine/context.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/page_access.h"

namespace simclock::machine {

struct CaughtSignal {
  int signal = 0;
  int code = 0;
  uint64_t address = 0;
  uint64_t error = 0;
  uint64_t trap = 0;

  // For a page fault.
  [[nodiscard]] PageAccess access() const {
    constexpr uint64_t kByStore = 0x02, kByFetch = 0x10;
    return (error & kByFetch) != 0   ? PageAccess::kFetch
           : (error & kByStore) != 0 ? PageAccess::kStore
                                     : PageAccess::kLoad;
  }
};

// The real CPU, lent to one guest thread at a time.
class HostCpu {
 public:
  static constexpr uint64_t kTrapFlag = 0x100;

  // Throws InputError if the CPU cannot do all that guests are told it can.
  static void prepare();

  // Runs the thread until it leaves by a jump to the worker or a signal.
  static Exit resume(Context& context);

  // For translated code. Keeping AVX-512's registers takes time, so it is done only if any such code uses them.
  [[gnu::always_inline]] static Exit resume_at(Context& context, uint64_t address, bool keep_wide_state) {
    context.registers.rip = address;
    return keep_wide_state || context.has_wide_state_ ? resume(context) : enter(context);
  }

  // What of these a program can set.
  static uint64_t as_guest_flags(uint64_t flags);

  // In a handler that interrupted guest code: stores the thread's state and makes `resume` return kSignal.
  // It skips sigreturn, which is a large part of a signal's cost.
  [[noreturn]] static void leave_by_signal(const siginfo_t& info, const ucontext_t& frame);
  static const CaughtSignal& caught();

 private:
  static Exit finish(Context& context, Exit exit) {
    if (exit == Exit::kIntact) {
      context.registers.rcx = simclock_switch.guest_rcx;
      context.registers.r11 = simclock_switch.guest_r11;
    }
    if (exit == Exit::kSignal || context.extended_) [[unlikely]] {
      finish_unusual(context, exit);
    }
    return exit;
  }
  [[gnu::always_inline]] static Exit enter(Context& context) {
    if (context.extended_ || context.has_wide_state_ || context.registers.gs_base != simclock_switch.gs_base)
        [[unlikely]] {
      return finish(context, resume_unusual(context));
    }
    return finish(context, enter_guest(&context, context.registers.rip, nullptr, 0));
  }
  static Exit resume_unusual(Context& context);
  static void finish_unusual(Context& context, Exit exit);
};

}  // namespace simclock::machine

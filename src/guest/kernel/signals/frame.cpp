// Linux's x86-64 signal frame, byte for byte: runtimes such as Go's and the JVM read it and write it.

#include "guest/kernel/signals/frame.h"

#include <cstddef>

#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kRedZoneBytes = 128;
constexpr uint64_t kLeastStackBytes = 2048;
constexpr uint32_t kAutoDisarm = 1U << 31;             // SS_AUTODISARM
constexpr uint64_t kHasRestorer = 0x04000000;          // SA_RESTORER
constexpr uint64_t kContextFlags = 7;                  // UC_FP_XSTATE, UC_SIGCONTEXT_SS and UC_STRICT_RESTORE_SS
constexpr uint64_t kFlagsClearedForHandler = 0x10500;  // RF, DF and TF
constexpr uint64_t kFlagsThatReturn = 0x40dd5;         // AC, OF, DF, TF, SF, ZF, AF, PF and CF

struct MachineContext {
  std::array<uint64_t, 18> registers;
  uint16_t cs, gs, fs, ss;
  uint64_t error, trap, old_mask, fault_address;
  uint64_t vector_state;
  std::array<uint64_t, 8> reserved;
};

struct UserContext {
  uint64_t flags;
  uint64_t link;
  AlternateStack stack;
  MachineContext machine;
  SignalSet mask;
};

struct Frame {
  uint64_t return_address;
  UserContext context;
  siginfo_t info;
};
static_assert(sizeof(Frame) == 440);

bool holds(const AlternateStack& stack, uint64_t pointer) {
  return pointer > stack.base && pointer - stack.base <= stack.size;
}

bool on_alternate_stack(const Thread& thread) {
  const AlternateStack& stack = thread.signals.alternate_stack;
  return (stack.flags & kAutoDisarm) == 0 && holds(stack, thread.context.registers.rsp);
}

UserContext capture(const Thread& thread, SignalSet mask, uint64_t vector_state) {
  UserContext context{.flags = kContextFlags,
                      .stack = thread.signals.alternate_stack,
                      .machine = {.cs = 0x33,
                                  .ss = 0x2b,
                                  .error = thread.signals.fault_error,
                                  .trap = thread.signals.fault_trap,
                                  .old_mask = mask,
                                  .fault_address = thread.signals.fault_address,
                                  .vector_state = vector_state},
                      .mask = mask};
  std::memcpy(context.machine.registers.data(), &thread.context.registers, sizeof context.machine.registers);
  return context;
}

// Returns the frame's address.
Result<uint64_t> push_frame(Thread& thread, const SignalAction& action, const siginfo_t& info, SignalSet mask) {
  const AlternateStack& stack = thread.signals.alternate_stack;
  const bool nested = on_alternate_stack(thread);
  const bool switches = (action.flags & SA_ONSTACK) != 0 && stack.size != 0 && !nested;
  const uint64_t top = switches ? stack.base + stack.size : thread.context.registers.rsp - kRedZoneBytes;

  Bytes vector_state(thread.context.frame_state_size());
  const uint64_t state_address = (top - vector_state.size()) & ~uint64_t{63};
  // A handler starts with its stack aligned as just after a call.
  const uint64_t address = ((state_address - sizeof(Frame)) & ~uint64_t{15}) - sizeof(uint64_t);
  if ((action.flags & kHasRestorer) == 0 || ((nested || switches) && !holds(stack, address))) {
    return Errno{EFAULT};
  }
  thread.context.write_frame_state(vector_state);
  TRY(machine::copy_to_user(state_address, vector_state));
  TRY(UserPtr<Frame>{address}.write({action.restorer, capture(thread, mask, state_address), info}));
  return address;
}

Status restore_vector_state(Thread& thread, uint64_t address) {
  if (address == 0) {
    thread.context.reset_vector_state();
    return {};
  }
  return thread.context.read_frame_state(address);
}

void spend_signal(Process& process) {
  process.kernel().processes().init->on_signal_spent(process.pid, std::exchange(process.signals.returned_from, 0));
}

void note_return(Thread& thread) {
  Process& process = thread.process();
  const int signal = thread.signals.handled;
  thread.signals.handled_context = 0;
  if (process.exit_status ||
      ((thread.signals.pending.set() | process.signals.pending.set()) & signal_bit(signal)) != 0) {
    return;
  }
  process.signals.returned_from = signal;
  if (process.signals.action(signal).handler == SignalAction::kDefault) {
    spend_signal(process);
  }
}

}  // namespace

AlternateStack describe_alternate_stack(const Thread& thread) {
  AlternateStack stack = thread.signals.alternate_stack;
  stack.flags |= on_alternate_stack(thread) ? SS_ONSTACK : 0;
  return stack;
}

Status set_alternate_stack(Thread& thread, AlternateStack stack) {
  const uint32_t mode = stack.flags & ~kAutoDisarm;
  if (on_alternate_stack(thread)) {
    return Errno{EPERM};
  }
  if (mode != 0 && mode != SS_DISABLE && mode != SS_ONSTACK) {
    return Errno{EINVAL};
  }
  if (mode == SS_DISABLE) {
    thread.signals.alternate_stack = {};
    return {};
  }
  if (stack.size < kLeastStackBytes) {
    return Errno{ENOMEM};
  }
  thread.signals.alternate_stack = {.base = stack.base, .flags = stack.flags & kAutoDisarm, .size = stack.size};
  return {};
}

void enter_handler(Thread& thread, const siginfo_t& info, SignalSet mask_to_restore) {
  thread.kernel().charge(&scenario::Profile::signal);
  const int signal = info.si_signo;
  const SignalAction action = thread.process().signals.action(signal);
  if ((action.flags & SA_RESETHAND) != 0) {
    thread.process().signals.action(signal).handler = SignalAction::kDefault;
  }
  const Result<uint64_t> frame = push_frame(thread, action, info, mask_to_restore);
  if (!frame) {
    signal == SIGSEGV ? doom(thread.process(), SIGSEGV) : force_signal(thread, make_signal_info(SIGSEGV, SI_KERNEL));
    return;
  }
  machine::Registers& registers = thread.context.registers;
  registers.rdi = signal;
  registers.rsi = *frame + offsetof(Frame, info);
  registers.rdx = *frame + offsetof(Frame, context);
  registers.rax = 0;
  if (signal == thread.process().signals.returned_from) {
    spend_signal(thread.process());
  }
  if (info.si_code == SI_KERNEL) {
    thread.signals.handled = signal;
    thread.signals.handled_context = registers.rdx;
  }
  registers.rsp = *frame;
  registers.rip = action.handler;
  registers.rflags &= ~kFlagsClearedForHandler;
  thread.context.reset_vector_state();
  if ((thread.signals.alternate_stack.flags & kAutoDisarm) != 0) {
    thread.signals.alternate_stack = {};
  }
  const SignalSet own = (action.flags & SA_NODEFER) != 0 ? 0 : signal_bit(signal);
  set_blocked_signals(thread, thread.signals.blocked | action.mask | own);
}

Status leave_handler(Thread& thread) {
  machine::Registers& registers = thread.context.registers;
  // The handler's `ret` has popped the frame's return address.
  const UserContext context = TRY(UserPtr<UserContext>{registers.rsp}.read());
  if (registers.rsp == thread.signals.handled_context) {
    note_return(thread);
  }
  const uint64_t flags = registers.rflags;
  std::memcpy(&registers, context.machine.registers.data(), sizeof context.machine.registers);
  registers.rflags = (flags & ~kFlagsThatReturn) | (registers.rflags & kFlagsThatReturn);
  set_blocked_signals(thread, context.mask);
  // It is refused while an outer handler is on that stack, and Linux takes no notice either.
  std::ignore = set_alternate_stack(thread, context.stack);
  return restore_vector_state(thread, context.machine.vector_state);
}

}  // namespace simclock::kernel

// The calls that set how a thread takes signals, or wait for one.

#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/frame.h"
#include "guest/kernel/signals/signal_syscalls.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

void discard_if_ignored(Process& process, int signal) {
  if (disposition_of(process, signal) == Disposition::kIgnore) {
    discard_signals(process, signal_bit(signal));
  }
}

SyscallResult sys_rt_sigaction(Thread& thread, int signal, UserPtr<SignalAction> wanted, UserPtr<SignalAction> old,
                               size_t set_size) {
  if (set_size != sizeof(SignalSet) || !is_signal(signal) ||
      (wanted && (signal_bit(signal) & kUnblockableSignals) != 0)) {
    return Errno{EINVAL};
  }
  SignalAction& action = thread.process().signals.action(signal);
  const SignalAction previous = action;
  if (wanted) {
    action = TRY(wanted.read());
    action.mask &= ~kUnblockableSignals;
    action.flags &= UINT32_MAX;  // The C library sign-extends SA_RESETHAND.
    discard_if_ignored(thread.process(), signal);
  }
  return old.write_if_set(previous);
}

SyscallResult sys_rt_sigprocmask(Thread& thread, int how, UserPtr<SignalSet> wanted, UserPtr<SignalSet> old,
                                 size_t set_size) {
  const SignalSet previous = thread.signals.blocked;
  if (set_size != sizeof(SignalSet)) {
    return Errno{EINVAL};
  }
  if (wanted) {
    const SignalSet set = TRY(wanted.read());
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) {
      return Errno{EINVAL};
    }
    set_blocked_signals(thread, how == SIG_SETMASK ? set : how == SIG_BLOCK ? previous | set : previous & ~set);
  }
  return old.write_if_set(previous);
}

SyscallResult sys_rt_sigpending(Thread& thread, UserPtr<SignalSet> result, size_t set_size) {
  if (set_size != sizeof(SignalSet)) {
    return Errno{EINVAL};
  }
  return result.write(pending_signals(thread) & thread.signals.blocked);
}

SyscallResult sys_sigaltstack(Thread& thread, UserPtr<AlternateStack> wanted, UserPtr<AlternateStack> old) {
  const AlternateStack previous = describe_alternate_stack(thread);
  if (wanted) {
    const AlternateStack stack = TRY(wanted.read());
    TRY(set_alternate_stack(thread, stack));
  }
  return old.write_if_set(previous);
}

SyscallResult sys_rt_sigreturn(Thread& thread) {
  if (!leave_handler(thread)) {
    force_signal(thread, make_signal_info(SIGSEGV, SI_KERNEL));
  }
  return static_cast<int64_t>(thread.context.registers.rax);
}

SyscallResult sys_pause(Thread& thread) { return thread.block(OnSignal::kInterrupt); }

SyscallResult sys_rt_sigsuspend(Thread& thread, UserPtr<SignalSet> mask, size_t set_size) {
  thread.use_signal_mask_for_call(TRY(read_signal_set(mask, set_size)));
  return thread.block(OnSignal::kInterrupt);
}

SyscallResult sys_rt_sigtimedwait(Thread& thread, UserPtr<SignalSet> set, UserPtr<siginfo_t> result,
                                  UserPtr<timespec> timeout, size_t set_size) {
  thread.signals.awaited = 0;
  const SignalSet wanted = TRY(read_signal_set(set, set_size));
  if (timeout && !thread.call.retried) {
    thread.call.deadline = thread.kernel().after(TRY(read_duration(timeout)));
  }
  if (const std::optional<siginfo_t> info = take_signal(thread, wanted)) {
    TRY(result.write_if_set(*info));
    return info->si_signo;
  }
  if (thread.deadline_passed()) {
    return Errno{EAGAIN};
  }
  thread.signals.awaited = thread.signal_pending() ? 0 : wanted;
  thread.call.on_stop = OnStop::kInterrupt;
  thread.wait_on(thread.kernel().processes().signal_arrivals);
  return thread.block(OnSignal::kInterrupt);
}

}  // namespace

Result<SignalSet> read_signal_set(UserPtr<SignalSet> set, size_t size) {
  if (size != sizeof(SignalSet)) {
    return Errno{EINVAL};
  }
  return TRY(set.read()) & ~kUnblockableSignals;
}

void add_signal_syscalls(SyscallTable& table) {
  table.add<sys_rt_sigaction>(SYS_rt_sigaction);
  table.add<sys_rt_sigprocmask>(SYS_rt_sigprocmask);
  table.add<sys_rt_sigpending>(SYS_rt_sigpending);
  table.add<sys_sigaltstack>(SYS_sigaltstack);
  table.add<sys_rt_sigreturn>(SYS_rt_sigreturn);
  table.add<sys_pause>(SYS_pause);
  table.add<sys_rt_sigsuspend>(SYS_rt_sigsuspend);
  table.add<sys_rt_sigtimedwait>(SYS_rt_sigtimedwait);
  add_kill_syscalls(table);
  add_signalfd_syscalls(table);
}

}  // namespace simclock::kernel

#pragma once

#include "guest/kernel/core/signal_state.h"
#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

class Process;

// Without the signals that cannot be blocked.
Result<SignalSet> read_signal_set(UserPtr<SignalSet> set, size_t size);

// Sends what kill does, or what sigqueue does if `details` is set, with their checks. Signal 0 only checks.
Status send_signal_as_user(Process& sender, Process& target, int signal, UserPtr<siginfo_t> details = {});

void add_kill_syscalls(SyscallTable& table);
void add_signalfd_syscalls(SyscallTable& table);

}  // namespace simclock::kernel

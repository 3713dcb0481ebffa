#pragma once

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

// One for each folder beside this file.
void add_process_syscalls(SyscallTable& table);
void add_signal_syscalls(SyscallTable& table);
void add_time_syscalls(SyscallTable& table);
void add_futex_syscalls(SyscallTable& table);
void add_memory_syscalls(SyscallTable& table);
void add_sysv_syscalls(SyscallTable& table);
void add_file_syscalls(SyscallTable& table);
void add_ipc_syscalls(SyscallTable& table);
void add_poll_syscalls(SyscallTable& table);
void add_net_syscalls(SyscallTable& table);
void add_ring_syscalls(SyscallTable& table);

}  // namespace simclock::kernel

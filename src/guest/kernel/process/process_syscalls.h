#pragma once

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

class Process;

// A pid of 0 means the caller. Fails with ESRCH.
Result<Process*> find_process(Thread& caller, int pid);

// Whether one process may look into another, or change it: Linux's rule for ptrace.
bool may_inspect(const Process& asker, const Process& target);

// Gives the caller a pidfd for the process.
Result<int> open_pidfd(Thread& caller, Process& target, int flags);
Result<int> pid_of_pidfd(Thread& caller, int fd);

// One for each file beside this one.
void add_clone_syscalls(SyscallTable& table);
void add_exec_syscalls(SyscallTable& table);
void add_exit_syscalls(SyscallTable& table);
void add_wait_syscalls(SyscallTable& table);
void add_pidfd_syscalls(SyscallTable& table);
void add_credential_syscalls(SyscallTable& table);
void add_capability_syscalls(SyscallTable& table);
void add_resource_syscalls(SyscallTable& table);
void add_scheduling_syscalls(SyscallTable& table);
void add_control_syscalls(SyscallTable& table);
void add_seccomp_syscalls(SyscallTable& table);
void add_system_syscalls(SyscallTable& table);

// For prctl: the bounding set, PR_SET_KEEPCAPS and the secure bits, and then PR_CAP_AMBIENT.
SyscallResult control_capabilities(Thread& thread, int option, uint64_t value);
SyscallResult control_ambient_capabilities(Thread& thread, uint64_t action, uint64_t capability);

}  // namespace simclock::kernel

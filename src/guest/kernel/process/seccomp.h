#pragma once

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

// For a thread with a filter, before each attempt at a call. Gives the handler that takes the call's place, or
// null if it is allowed.
SyscallHandler refusal_of_call(Thread& thread, const SyscallArguments& arguments);

// PR_SET_SECCOMP.
SyscallResult set_seccomp_mode(Thread& thread, uint64_t mode, uint64_t program);

}  // namespace simclock::kernel

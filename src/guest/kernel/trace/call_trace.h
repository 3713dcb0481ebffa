#pragma once

// --strace: a line for each call, signal and exit, in the guest's kStrace stream.

#include <string>
#include <string_view>

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

// "read", or "syscall_999".
std::string syscall_name(uint64_t number);

// Writes one line about the thread.
void trace_line(Thread& thread, std::string_view text);
void trace_fault(Thread& thread, int signal, uint64_t address);

// Makes one attempt at the call, and writes its line if it ended or began to wait.
SyscallResult attempt_traced(Thread& thread, const SyscallTable& table, SyscallHandler handler, uint64_t number,
                             const SyscallArguments& arguments);

}  // namespace simclock::kernel

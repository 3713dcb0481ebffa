#pragma once

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

// splice, tee and vmsplice. They copy, where Linux would move pages.
void add_splice_syscalls(SyscallTable& table);

}  // namespace simclock::kernel

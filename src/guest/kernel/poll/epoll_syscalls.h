#pragma once

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

void add_epoll_syscalls(SyscallTable& table);

}  // namespace simclock::kernel

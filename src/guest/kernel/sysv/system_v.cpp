#include "guest/kernel/sysv/system_v.h"

#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {

void add_sysv_syscalls(SyscallTable& table) {
  add_message_queue_syscalls(table);
  add_semaphore_syscalls(table);
  add_shared_segment_syscalls(table);
}

}  // namespace simclock::kernel

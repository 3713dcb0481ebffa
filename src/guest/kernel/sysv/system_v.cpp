#include "guest/kernel/sysv/system_v.h"

#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {

void SystemV::remove_sleeper(const Thread& thread) {
  for (auto& [id, set] : semaphore_sets.by_id) {
    set.remove_sleeper(thread);
  }
}

void add_sysv_syscalls(SyscallTable& table) {
  add_message_queue_syscalls(table);
  add_semaphore_syscalls(table);
  add_shared_segment_syscalls(table);
}

}  // namespace simclock::kernel

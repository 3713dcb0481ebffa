// A guest has one core and one round robin. Priorities and policies are kept, but change nothing.

#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/process_syscalls.h"

namespace simclock::kernel {
namespace {

constexpr int kMaxRealtimePriority = 99;
constexpr int kNiceBias = 20;

bool is_realtime(int policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }
bool is_policy(int policy) {
  return is_realtime(policy) || policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE;
}

Result<ProcessSettings*> settings_of(Thread& caller, int pid) {
  if (pid < 0) {
    return Errno{EINVAL};
  }
  return &TRY(find_process(caller, pid))->settings;
}

SyscallResult sys_sched_yield(Thread& thread) {
  thread.kernel().scheduler().rotate();
  return 0;
}

SyscallResult sys_sched_getaffinity(Thread& thread, int pid, uint32_t size, UserPtr<uint64_t> mask) {
  TRY(find_process(thread, pid));
  if (size == 0 || size % sizeof(uint64_t) != 0) {
    return Errno{EINVAL};
  }
  TRY(mask.write(1));
  return sizeof(uint64_t);
}

SyscallResult sys_sched_setaffinity(Thread& thread, int pid, uint32_t size, UserPtr<uint8_t> mask) {
  TRY(find_process(thread, pid));
  return size > 0 && (TRY(mask.read()) & 1) != 0 ? Status{} : Errno{EINVAL};
}

SyscallResult sys_getcpu(Thread&, UserPtr<uint32_t> cpu, UserPtr<uint32_t> node) {
  TRY(cpu.write_if_set(0));
  return node.write_if_set(0);
}

SyscallResult sys_sched_getscheduler(Thread& thread, int pid) {
  return TRY(settings_of(thread, pid))->scheduling_policy;
}

SyscallResult sys_sched_setscheduler(Thread& thread, int pid, int policy, UserPtr<int> parameter) {
  ProcessSettings& settings = *TRY(settings_of(thread, pid));
  const int priority = TRY(parameter.read());
  policy &= ~SCHED_RESET_ON_FORK;
  if (!is_policy(policy) || priority < 0 || priority > kMaxRealtimePriority || is_realtime(policy) != (priority > 0)) {
    return Errno{EINVAL};
  }
  if (is_realtime(policy) && !thread.process().credentials.privileged()) {
    return Errno{EPERM};
  }
  settings.scheduling_policy = policy;
  settings.scheduling_priority = priority;
  return 0;
}

SyscallResult sys_sched_getparam(Thread& thread, int pid, UserPtr<int> parameter) {
  return parameter.write(TRY(settings_of(thread, pid))->scheduling_priority);
}

SyscallResult sys_sched_setparam(Thread& thread, int pid, UserPtr<int> parameter) {
  return sys_sched_setscheduler(thread, pid, TRY(settings_of(thread, pid))->scheduling_policy, parameter);
}

template <int RealtimeBound>
SyscallResult sys_sched_priority_bound(Thread&, int policy) {
  if (!is_policy(policy)) {
    return Errno{EINVAL};
  }
  return is_realtime(policy) ? RealtimeBound : 0;
}

SyscallResult sys_sched_rr_get_interval(Thread& thread, int pid, UserPtr<timespec> result) {
  TRY(settings_of(thread, pid));
  return result.write(to_timespec(Scheduler::kTimeSlice));
}

Result<std::vector<Process*>> select_for_priority(Thread& thread, int kind, int id) {
  const Process& caller = thread.process();
  std::vector<Process*> selected;
  if (kind == PRIO_PROCESS) {
    selected = {TRY(find_process(thread, id))};
  } else if (kind == PRIO_PGRP) {
    selected = thread.kernel().processes().members_of_group(id != 0 ? id : caller.group);
  } else if (kind == PRIO_USER) {
    const uint32_t uid = id != 0 ? id : caller.credentials.uid;
    selected = thread.kernel().processes().all();
    std::erase_if(selected, [&](const Process* process) { return process->credentials.uid != uid; });
  } else {
    return Errno{EINVAL};
  }
  if (selected.empty()) {
    return Errno{ESRCH};
  }
  return selected;
}

SyscallResult sys_getpriority(Thread& thread, int kind, int id) {
  int highest = 0;
  for (const Process* process : TRY(select_for_priority(thread, kind, id))) {
    highest = std::max(highest, kNiceBias - process->settings.nice);
  }
  return highest;
}

SyscallResult sys_setpriority(Thread& thread, int kind, int id, int nice) {
  nice = std::clamp(nice, -kNiceBias, kNiceBias - 1);
  for (Process* process : TRY(select_for_priority(thread, kind, id))) {
    if (nice < process->settings.nice && !thread.process().credentials.privileged()) {
      return Errno{EACCES};
    }
    process->settings.nice = nice;
  }
  return 0;
}

SyscallResult sys_ioprio_get(Thread& thread, int /*kind*/, int id) { return TRY(settings_of(thread, id))->io_priority; }

SyscallResult sys_ioprio_set(Thread& thread, int /*kind*/, int id, int priority) {
  TRY(settings_of(thread, id))->io_priority = priority;
  return 0;
}

// Threads run one at a time, so every barrier has happened already. Command 0 asks which commands there are.
SyscallResult sys_membarrier(Thread&, int command) {
  constexpr int kCommands = 0x7f;
  if ((command & ~kCommands) != 0) {
    return Errno{EINVAL};
  }
  return command == 0 ? kCommands : 0;
}

}  // namespace

void add_scheduling_syscalls(SyscallTable& table) {
  table.add<sys_sched_yield>(SYS_sched_yield);
  table.add<sys_sched_getaffinity>(SYS_sched_getaffinity);
  table.add<sys_sched_setaffinity>(SYS_sched_setaffinity);
  table.add<sys_getcpu>(SYS_getcpu);
  table.add<sys_sched_getscheduler>(SYS_sched_getscheduler);
  table.add<sys_sched_setscheduler>(SYS_sched_setscheduler);
  table.add<sys_sched_getparam>(SYS_sched_getparam);
  table.add<sys_sched_setparam>(SYS_sched_setparam);
  table.add<sys_sched_priority_bound<kMaxRealtimePriority>>(SYS_sched_get_priority_max);
  table.add<sys_sched_priority_bound<1>>(SYS_sched_get_priority_min);
  table.add<sys_sched_rr_get_interval>(SYS_sched_rr_get_interval);
  table.add<sys_getpriority>(SYS_getpriority);
  table.add<sys_setpriority>(SYS_setpriority);
  table.add<sys_ioprio_get>(SYS_ioprio_get);
  table.add<sys_ioprio_set>(SYS_ioprio_set);
  table.add<sys_membarrier>(SYS_membarrier);
}

}  // namespace simclock::kernel

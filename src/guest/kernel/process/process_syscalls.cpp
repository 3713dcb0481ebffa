// Process ids, groups and sessions.

#include "guest/kernel/process/process_syscalls.h"

#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

SyscallResult sys_getpid(Thread& thread) { return thread.process().pid; }
SyscallResult sys_gettid(Thread& thread) { return thread.tid(); }
SyscallResult sys_getppid(Thread& thread) { return thread.process().parent_pid; }
SyscallResult sys_getpgrp(Thread& thread) { return thread.process().group; }
SyscallResult sys_getpgid(Thread& thread, int pid) { return TRY(find_process(thread, pid))->group; }
SyscallResult sys_getsid(Thread& thread, int pid) { return TRY(find_process(thread, pid))->session; }

SyscallResult sys_setpgid(Thread& thread, int pid, int group) {
  const Process& caller = thread.process();
  if (group < 0) {
    return Errno{EINVAL};
  }
  Process& target = *TRY(find_process(thread, pid));
  if (&target != &caller && target.parent_pid != caller.pid) {
    return Errno{ESRCH};
  }
  if (target.session != caller.session || target.session == target.pid) {
    return Errno{EPERM};
  }
  if (&target != &caller && target.has_execed) {
    return Errno{EACCES};
  }
  if (group != 0 && group != target.pid) {
    const std::vector<Process*> members = thread.kernel().processes().members_of_group(group);
    if (members.empty() || members.front()->session != caller.session) {
      return Errno{EPERM};
    }
  }
  thread.kernel().processes().set_group(target, group != 0 ? group : target.pid);
  return 0;
}

SyscallResult sys_setsid(Thread& thread) {
  Process& process = thread.process();
  if (!thread.kernel().processes().members_of_group(process.pid).empty()) {
    return Errno{EPERM};
  }
  process.session = process.pid;
  thread.kernel().processes().set_group(process, process.pid);
  return process.pid;
}

}  // namespace

Result<Process*> find_process(Thread& caller, int pid) {
  Process* process = pid == 0 ? &caller.process() : caller.kernel().processes().find_by_any_id(pid);
  return process != nullptr ? Result<Process*>{process} : Errno{ESRCH};
}

bool may_inspect(const Process& asker, const Process& target) {
  const Credentials& own = asker.credentials;
  const Credentials& other = target.credentials;
  return &asker == &target || own.has(CAP_SYS_PTRACE) ||
         (own.uid == other.uid && own.uid == other.effective_uid && own.uid == other.saved_uid &&
          own.gid == other.gid && own.gid == other.effective_gid && own.gid == other.saved_gid);
}

void add_process_syscalls(SyscallTable& table) {
  table.add<sys_getpid>(SYS_getpid);
  table.add<sys_gettid>(SYS_gettid);
  table.add<sys_getppid>(SYS_getppid);
  table.add<sys_getpgrp>(SYS_getpgrp);
  table.add<sys_getpgid>(SYS_getpgid);
  table.add<sys_getsid>(SYS_getsid);
  table.add<sys_setpgid>(SYS_setpgid);
  table.add<sys_setsid>(SYS_setsid);
  add_clone_syscalls(table);
  add_exec_syscalls(table);
  add_exit_syscalls(table);
  add_wait_syscalls(table);
  add_pidfd_syscalls(table);
  add_credential_syscalls(table);
  add_capability_syscalls(table);
  add_resource_syscalls(table);
  add_scheduling_syscalls(table);
  add_control_syscalls(table);
  add_seccomp_syscalls(table);
  add_system_syscalls(table);
}

}  // namespace simclock::kernel

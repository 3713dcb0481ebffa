#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kCloneOptions = __WALL | __WCLONE | __WNOTHREAD;

struct WaitRequest {
  int pid = 0;    // 0 for any.
  int group = 0;  // The same.
  uint32_t options = 0;

  [[nodiscard]] bool has(uint32_t option) const { return (options & option) != 0; }

  [[nodiscard]] bool selects(const Process& child) const {
    const bool is_clone = child.exit_signal != SIGCHLD;
    return (pid == 0 || child.pid == pid) && (group == 0 || child.group == group) &&
           (has(__WALL) || is_clone == has(__WCLONE));
  }
};

struct ChildChange {
  int status = 0;
  siginfo_t info{};  // si_pid is 0 if no child has changed yet.
  CpuTime cpu_time;
  PageUse pages;
  Switches switches;
  IoCounts io{};
};

std::optional<int> status_to_report(const Process& child, const WaitRequest& request) {
  if (child.zombie()) {
    return request.has(WEXITED) ? child.exit_status : std::nullopt;
  }
  const std::optional<int> change = child.unreported_change;
  return change && request.has(WIFCONTINUED(*change) ? WCONTINUED : WSTOPPED) ? change : std::nullopt;
}

void take_change(Process& parent, Process& child) {
  ProcessTable& processes = parent.kernel().processes();
  processes.forget_change(child);
  if (child.zombie()) {
    parent.children_cpu_time += child.cpu_time + child.children_cpu_time;
    parent.children_switches += child.switches() + child.children_switches;
    parent.pages.childrens = parent.pages.childrens.with(child.pages.own).with(child.pages.childrens);
    parent.children_io = sum_of(parent.children_io, sum_of(child.io, child.children_io));
    processes.remove(child);
  }
}

Result<ChildChange> collect_change(Process& parent, const WaitRequest& request) {
  const ProcessTable& processes = parent.kernel().processes();
  for (Process* child : processes.changed_children_of(parent.pid, request.pid)) {
    if (const std::optional<int> status = request.selects(*child) ? status_to_report(*child, request) : std::nullopt) {
      const ChildChange change{*status,
                               make_child_info(*child, *status),
                               child->cpu_time + child->children_cpu_time,
                               count_page_use(*child).with(child->pages.childrens),
                               child->switches() + child->children_switches,
                               sum_of(child->io, child->children_io)};
      if (!request.has(WNOWAIT)) {
        take_change(parent, *child);
      }
      return change;
    }
  }
  const bool may_change =
      std::ranges::any_of(processes.children_of(parent.pid, request.pid),
                          [&](const Process* child) { return request.selects(*child) && !child->zombie(); });
  return may_change ? Result<ChildChange>{ChildChange{}} : Errno{ECHILD};
}

Blocked await_change(Thread& thread) {
  thread.wait_on(thread.process().child_changes);
  return thread.block();
}

SyscallResult sys_wait4(Thread& thread, int pid, UserPtr<int> status, uint32_t options, UserPtr<rusage> usage) {
  if ((options & ~(WNOHANG | WUNTRACED | WCONTINUED | kCloneOptions)) != 0) {
    return Errno{EINVAL};
  }
  if (pid == INT_MIN) {
    return Errno{ESRCH};
  }
  const int group = pid == 0 ? thread.process().group : pid < -1 ? -pid : 0;
  const WaitRequest request{std::max(pid, 0), group, options | WEXITED};
  const ChildChange change = TRY(collect_change(thread.process(), request));
  if (change.info.si_pid == 0) {
    return request.has(WNOHANG) ? SyscallResult{0} : await_change(thread);
  }
  TRY(status.write_if_set(change.status));
  TRY(usage.write_if_set(usage_of(change.cpu_time, change.pages, change.switches, change.io)));
  return change.info.si_pid;
}

Result<WaitRequest> to_request(Thread& thread, int kind, int id, uint32_t options) {
  constexpr uint32_t kChanges = WEXITED | WSTOPPED | WCONTINUED;
  if ((options & ~(WNOHANG | WNOWAIT | kChanges | kCloneOptions)) != 0 || (options & kChanges) == 0) {
    return Errno{EINVAL};
  }
  if (kind == P_ALL) {
    return WaitRequest{.options = options};
  }
  if (kind == P_PID && id > 0) {
    return WaitRequest{.pid = id, .options = options};
  }
  if (kind == P_PGID && id >= 0) {
    return WaitRequest{.group = id != 0 ? id : thread.process().group, .options = options};
  }
  if (kind == P_PIDFD && id >= 0) {
    return WaitRequest{.pid = TRY(pid_of_pidfd(thread, id)), .options = options};
  }
  return Errno{EINVAL};
}

SyscallResult sys_waitid(Thread& thread, int kind, int id, UserPtr<siginfo_t> result, uint32_t options,
                         UserPtr<rusage> usage) {
  const WaitRequest request = TRY(to_request(thread, kind, id, options));
  const ChildChange change = TRY(collect_change(thread.process(), request));
  if (change.info.si_pid == 0 && !request.has(WNOHANG)) {
    const bool nonblocking = kind == P_PIDFD && TRY(thread.file(id))->nonblocking();
    return nonblocking ? SyscallResult{Errno{EAGAIN}} : await_change(thread);
  }
  TRY(usage.write_if_set(usage_of(change.cpu_time, change.pages, change.switches, change.io)));
  return result.write_if_set(change.info.si_pid != 0 ? change.info : make_signal_info(0, 0));
}

}  // namespace

void add_wait_syscalls(SyscallTable& table) {
  table.add<sys_wait4>(SYS_wait4);
  table.add<sys_waitid>(SYS_waitid);
}

}  // namespace simclock::kernel

#include <linux/sched.h>
#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/time/cpu_limits.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kNamespaceFlags = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWUSER |
                                     CLONE_NEWPID | CLONE_NEWNET | CLONE_NEWTIME;

// Each running process takes one of the host's. The limits are the guest's own, so that they are met on any host alike.
constexpr size_t kMostRunningProcesses = 2048;
constexpr size_t kMostThreadsAndZombies = 32768;

struct CloneRequest {
  uint64_t flags = 0;
  int exit_signal = 0;
  uint64_t stack_pointer = 0;
  uint64_t tls = 0;
  UserPtr<int32_t> parent_tid;
  UserPtr<int32_t> child_tid;
  UserPtr<int32_t> pidfd;

  [[nodiscard]] bool has(uint64_t flag) const { return (flags & flag) != 0; }
};

Status check_guests_limits(Thread& parent, const CloneRequest& request) {
  ProcessTable& table = parent.kernel().processes();
  const std::vector<Process*> processes = request.has(CLONE_THREAD) ? std::vector<Process*>{} : table.all();
  const size_t zombies = std::ranges::count_if(processes, &Process::zombie);
  const bool too_many_running = processes.size() - zombies >= kMostRunningProcesses;
  if (!too_many_running && table.thread_count() + zombies < kMostThreadsAndZombies) {
    return {};
  }
  parent.kernel().warn(parent.process().name + " reached the limit of " +
                       (too_many_running ? std::to_string(kMostRunningProcesses) + " processes"
                                         : std::to_string(kMostThreadsAndZombies) + " threads and zombies") +
                       " in a guest, and could start no more");
  return Errno{EAGAIN};
}

// As Linux counts them: a zombie is one.
size_t count_tasks(Kernel& kernel, std::optional<uint32_t> of_user) {
  size_t tasks = 0;
  for (const Process* process : kernel.processes().all()) {
    if (!of_user || process->credentials.uid == *of_user) {
      tasks += process->zombie() ? 1 : process->threads().size();
    }
  }
  return tasks;
}

bool is_at_its_users_limit(Process& process) {
  const rlim_t limit = process.limits[RLIMIT_NPROC].rlim_cur;
  const Credentials& who = process.credentials;
  return limit < kMostThreadsAndZombies && who.uid != 0 && !who.has(CAP_SYS_RESOURCE) && !who.has(CAP_SYS_ADMIN) &&
         count_tasks(process.kernel(), who.uid) >= limit;
}

bool is_at_its_containers_limit(Process& process) {
  Kernel& kernel = process.kernel();
  const auto& container = kernel.spec().container;
  return container && container->most_tasks > 0 && !kernel.spec().processes[process.origin].is_carrier() &&
         count_tasks(kernel, std::nullopt) >= container->most_tasks;
}

Status check(Thread& parent, const CloneRequest& request) {
  if ((request.has(CLONE_THREAD) && (!request.has(CLONE_SIGHAND) || request.has(CLONE_PIDFD))) ||
      (request.has(CLONE_SIGHAND) && (!request.has(CLONE_VM) || request.has(CLONE_CLEAR_SIGHAND))) ||
      request.exit_signal > kSignalCount) {
    return Errno{EINVAL};
  }
  if (request.has(kNamespaceFlags)) {
    parent.kernel().warn("namespaces are not supported");
    return Errno{EINVAL};  // As from a Linux that was built without them.
  }
  TRY(check_guests_limits(parent, request));
  if (is_at_its_users_limit(parent.process()) || is_at_its_containers_limit(parent.process())) {
    return Errno{EAGAIN};
  }
  if (request.has(CLONE_PIDFD)) {
    TRY(request.pidfd.write(TRY(request.pidfd.read())));
  }
  return request.has(CLONE_PIDFD) && !parent.descriptors().next_free(parent.process()) ? Errno{EMFILE} : Status{};
}

void inherit_identity(const Process& parent, Process& child) {
  child.kernel().processes().set_group(child, parent.group);
  child.session = parent.session;
  child.origin = parent.origin;
  child.life = parent.life;
  child.command = parent.command;
  child.is_below_a_listener = parent.has_listened || parent.is_below_a_listener;
  child.terminal = parent.terminal;
  child.executable = parent.executable;
  child.credentials = parent.credentials;
  child.settings = parent.settings;
  child.settings.default_timer_slack_ns = parent.settings.timer_slack_ns;
  child.limits = parent.limits;
  watch_cpu_limits(child);
}

void share_or_copy_resources(const Process& parent, Process& child, const CloneRequest& request) {
  child.descriptors =
      request.has(CLONE_FILES) ? parent.descriptors : std::make_shared<DescriptorTable>(*parent.descriptors);
  if (request.has(CLONE_FS)) {
    child.paths = parent.paths;
  } else {
    FileSystem::copy_paths(parent, child);
  }
  if (request.has(CLONE_SIGHAND)) {
    child.signals.actions = parent.signals.actions;
  } else {
    *child.signals.actions = *parent.signals.actions;
  }
  if (request.has(CLONE_CLEAR_SIGHAND)) {
    child.signals.forget_handlers();
  }
}

Result<Thread*> fork_process(Thread& caller, const CloneRequest& request) {
  const Process& parent = caller.process();
  std::shared_ptr<machine::AddressSpace> memory = request.has(CLONE_VM) ? parent.memory : TRY(parent.memory->fork());
  Thread& thread = caller.kernel().processes().add_process();
  Process& child = thread.process();
  child.memory = std::move(memory);
  child.name = caller.name;
  caller.kernel().processes().set_parent(child, request.has(CLONE_PARENT) ? parent.parent_pid : parent.pid);
  child.parent_thread = request.has(CLONE_PARENT) ? parent.parent_thread : &caller;
  child.exit_signal = request.has(CLONE_PARENT) ? parent.exit_signal : request.exit_signal;
  child.holds_parent = request.has(CLONE_VFORK);
  inherit_identity(parent, child);
  share_or_copy_resources(parent, child, request);
  return &thread;
}

void start_child(const Thread& parent, Thread& child, const CloneRequest& request) {
  child.name = parent.name;
  child.context = parent.context;
  child.call_filter = parent.call_filter;
  machine::Registers& registers = child.context.registers;
  registers.rax = 0;
  registers.rsp = request.stack_pointer != 0 ? request.stack_pointer : registers.rsp;
  registers.fs_base = request.has(CLONE_SETTLS) ? request.tls : registers.fs_base;
  child.signals.blocked = parent.signals.blocked;
  if (!request.has(CLONE_VM) || request.has(CLONE_VFORK)) {
    child.signals.alternate_stack = parent.signals.alternate_stack;
  }
  child.set_tid_at = request.has(CLONE_CHILD_SETTID) ? request.child_tid : UserPtr<int32_t>{};
  child.clear_tid_at = request.has(CLONE_CHILD_CLEARTID) ? request.child_tid : UserPtr<int32_t>{};
  child.set_scheduling(parent.scheduling().for_child());
  child.step = Step::kBegin;
  child.wake();
}

// After vfork the parent waits, with the child's pid as the call's progress.
SyscallResult await_release(Thread& parent) {
  Process* child = parent.kernel().processes().find(static_cast<int>(parent.call.progress));
  if (child == nullptr || !child->holds_parent) {
    return parent.call.progress;
  }
  parent.wait_on(child->exit_waiters);
  parent.call.awaits_child = true;
  return parent.block(OnSignal::kIgnore);
}

SyscallResult clone_thread(Thread& parent, const CloneRequest& request) {
  if (parent.call.retried) {
    return await_release(parent);
  }
  TRY(check(parent, request));
  Thread& child = request.has(CLONE_THREAD) ? parent.kernel().processes().add_thread(parent.process())
                                            : *TRY(fork_process(parent, request));
  parent.kernel().charge(request.has(CLONE_VM) ? &scenario::Profile::thread : &scenario::Profile::fork);
  start_child(parent, child, request);
  if (!request.has(CLONE_VM)) {
    note_fork(parent.process());
  }
  // The child exists by now, so a bad pointer cannot fail the call.
  if (request.has(CLONE_PARENT_SETTID)) {
    std::ignore = request.parent_tid.write(child.tid());
  }
  if (request.has(CLONE_PIDFD)) {
    std::ignore = request.pidfd.write(*open_pidfd(parent, child.process(), 0));
  }
  parent.call.progress = child.tid();
  return await_release(parent);
}

SyscallResult sys_clone(Thread& thread, uint64_t flags, uint64_t stack, UserPtr<int32_t> parent_tid,
                        UserPtr<int32_t> child_tid, uint64_t tls) {
  return clone_thread(thread, {.flags = flags & UINT32_MAX & ~uint64_t{CSIGNAL},
                               .exit_signal = static_cast<int>(flags & CSIGNAL),
                               .stack_pointer = stack,
                               .tls = tls,
                               .parent_tid = parent_tid,
                               .child_tid = child_tid,
                               .pidfd = parent_tid});
}

SyscallResult sys_clone3(Thread& thread, UserPtr<clone_args> pointer, size_t size) {
  if (thread.call.retried) {
    return await_release(thread);
  }
  if (size < CLONE_ARGS_SIZE_VER0) {
    return Errno{EINVAL};
  }
  clone_args given{};
  TRY(check_rest_is_zero(pointer.address, sizeof given, size));
  TRY(machine::copy_from_user(mutable_bytes_of(given).first(std::min(size, sizeof given)), pointer.address));
  if (given.set_tid_size != 0 || given.exit_signal > kSignalCount || (given.stack == 0) != (given.stack_size == 0)) {
    return Errno{EINVAL};
  }
  return clone_thread(thread, {.flags = given.flags,
                               .exit_signal = static_cast<int>(given.exit_signal),
                               .stack_pointer = given.stack + given.stack_size,
                               .tls = given.tls,
                               .parent_tid = {given.parent_tid},
                               .child_tid = {given.child_tid},
                               .pidfd = {given.pidfd}});
}

SyscallResult sys_fork(Thread& thread) { return clone_thread(thread, {.exit_signal = SIGCHLD}); }

SyscallResult sys_vfork(Thread& thread) {
  return clone_thread(thread, {.flags = CLONE_VM | CLONE_VFORK, .exit_signal = SIGCHLD});
}

}  // namespace

void add_clone_syscalls(SyscallTable& table) {
  table.add<sys_clone>(SYS_clone);
  table.add<sys_clone3>(SYS_clone3);
  table.add<sys_fork>(SYS_fork);
  table.add<sys_vfork>(SYS_vfork);
}

}  // namespace simclock::kernel

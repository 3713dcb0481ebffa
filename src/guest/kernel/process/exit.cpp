#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/crash/core_dumps.h"
#include "guest/kernel/files/async_io.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/output_file.h"
#include "guest/kernel/files/terminal/terminal.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/futex/futex.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/sysv/system_v.h"
#include "guest/kernel/time/process_timers.h"
#include "guest/kernel/uring/ring_work.h"

namespace simclock::kernel {
namespace {

void release_resources(Process& process) {
  process.timers.reset();
  process.async_io.reset();
  process.ring_work.reset();
  process.next_image.reset();
  process.pinned_pages.reset();
  if (process.terminal) {
    process.terminal->release(process);
  }
  for (auto& [id, set] : process.kernel().system_v().semaphore_sets.by_id) {
    set.undo(process.pid);
  }
  process.kernel().files().release_process(process);
  process.descriptors.reset();
  process.paths.reset();
  process.executable.reset();
  process.memory.reset();
  note_pages_in_memory(process.kernel());
}

// The zombie is destroyed if nobody is going to wait for it.
void tell_parent(Process& zombie) {
  ProcessTable& processes = zombie.kernel().processes();
  Process* parent = processes.find(zombie.parent_pid);
  if (parent == nullptr) {
    processes.init->on_child_exit(zombie.pid, *zombie.exit_status);
    processes.remove(zombie);
    return;
  }
  const SignalAction action = parent->signals.action(SIGCHLD);
  const bool ignored = zombie.exit_signal == SIGCHLD && action.handler == SignalAction::kIgnore;
  if (zombie.exit_signal != 0 && !ignored) {
    siginfo_t info = make_child_info(zombie, *zombie.exit_status);
    info.si_signo = zombie.exit_signal;
    send_signal(*parent, info);
  }
  processes.note_change(zombie);
  if (ignored || (zombie.exit_signal == SIGCHLD && (action.flags & SA_NOCLDWAIT) != 0)) {
    processes.remove(zombie);
  }
}

int find_reaper(Process& dying) {
  ProcessTable& processes = dying.kernel().processes();
  Process* ancestor = processes.find(dying.parent_pid);
  while (ancestor != nullptr && !ancestor->subreaper) {
    ancestor = processes.find(ancestor->parent_pid);
  }
  return ancestor != nullptr ? ancestor->pid : kInitPid;
}

// POSIX: stopped jobs that nobody could continue any more are hung up. One of these two has ended, and they may have
// been the last tie between the child's group and its session.
void hang_up_if_orphaned(ProcessTable& processes, const Process& child, const Process& parent) {
  const int group = child.group;
  if (group != parent.group && child.session == parent.session &&
      std::ranges::any_of(processes.members_of_group(group), &Process::stopped) &&
      is_orphaned_group(processes, group)) {
    processes.send_signal(-group, SIGHUP);
    processes.send_signal(-group, SIGCONT);
  }
}

void note_death_of_parent(Process& child, const Process& parent, const Thread* heir) {
  child.parent_thread = heir;
  if (child.parent_death_signal != 0 && !child.zombie()) {
    child.signals_from_kin |= signal_bit(child.parent_death_signal);
    send_signal(child, make_signal_info(child.parent_death_signal, SI_USER, parent));
  }
}

// On Linux a child's parent is a thread.
void leave_children_to(const Thread& heir, Thread& dying) {
  Process& process = dying.process();
  for (Process* child : boost::copy_range<std::vector<Process*>>(dying.kernel().processes().children_of(process.pid))) {
    if (child->parent_thread == &dying) {
      note_death_of_parent(*child, process, &heir);
    }
  }
}

void give_up_children(Process& dying) {
  ProcessTable& processes = dying.kernel().processes();
  for (Process* child : boost::copy_range<std::vector<Process*>>(processes.children_of(dying.pid))) {
    processes.set_parent(*child, find_reaper(dying));
    child->exit_signal = SIGCHLD;
    if (child->zombie()) {
      tell_parent(*child);
      continue;
    }
    const Process* reaper = processes.find(child->parent_pid);
    note_death_of_parent(*child, dying, reaper != nullptr ? reaper->threads().front() : nullptr);
    hang_up_if_orphaned(processes, *child, dying);
  }
}

void become_zombie(Process& process, int status) {
  Kernel& kernel = process.kernel();
  kernel.charge(&scenario::Profile::exit);
  end_lines_of(process, WIFSIGNALED(status));
  process.exit_status = status;
  process.unreported_change.reset();
  note_leaving(process);
  release_resources(process);
  release_parent(process);
  give_up_children(process);
  if (const Process* parent = kernel.processes().find(process.parent_pid)) {
    hang_up_if_orphaned(kernel.processes(), process, *parent);
  }
  process.exit_waiters.notify(EPOLLIN);
  tell_parent(process);
}

void remove_thread(Thread& thread) {
  release_futexes(thread);
  thread.kernel().system_v().remove_sleeper(thread);
  pass_on_signals(thread, ~SignalSet{0});
  Process& process = thread.process();
  thread.kernel().processes().remove(thread);
  process.thread_exits.notify();
}

// Each thread asks in turn, so the answer must not take a look at them all.
bool has_a_call_to_end(Process& process) {
  const auto is_in_call = [&](const Thread* each) {
    return each != nullptr && &each->process() == &process && each->step != Step::kExit;
  };
  if (process.has_ended_all_calls || is_in_call(process.kernel().processes().find_thread(process.thread_in_a_call))) {
    return !process.has_ended_all_calls;
  }
  const auto found = std::ranges::find_if(process.threads(), is_in_call);
  process.has_ended_all_calls = found == process.threads().end();
  process.thread_in_a_call = process.has_ended_all_calls ? 0 : (*found)->tid();
  return !process.has_ended_all_calls;
}

// The last close of a deleted file frees its pages, and has to wait for those that the disk has. That of a raw device
// also writes the dirty ones.
bool may_hold_its_closer(File* open) {
  auto* file = open != nullptr ? dynamic_cast<RegularFile*>(open->backing_node().get()) : nullptr;
  if (file == nullptr || !file->is_on_disk() || !(file->deleted() || file->type() == S_IFBLK)) {
    return false;
  }
  const Disk& disk = file->pages()->disk();
  const Pages all = file->pages()->all();
  return disk.is_moving(all) || (file->type() == S_IFBLK && !disk.cache.dirty().first_in(all).empty());
}

// As on Linux, its locks go first, and then its files from the last descriptor down. Those below one that holds the
// thread stay open meanwhile.
void close_files_that_wait(Thread& thread) {
  Process& process = thread.process();
  DescriptorTable& table = *process.descriptors;
  for (int fd = process.descriptors.use_count() == 1 ? table.end() : 0; fd-- > 0 && !thread.is_held_by_disk();) {
    if (may_hold_its_closer(table.find(fd))) {
      exit_other_threads(thread);
      thread.end_call();
      process.kernel().files().release_process(process);
      for (int above = table.end(); above-- > fd;) {
        std::ignore = table.close(process, above);
      }
    }
  }
}

SyscallResult sys_exit(Thread& thread, int /*code*/) { return thread.divert(Step::kExit); }

SyscallResult sys_exit_group(Thread& thread, int code) {
  doom(thread.process(), W_EXITCODE(code & 0xff, 0));
  return thread.divert(Step::kExit);
}

}  // namespace

void drop_ring_work(Process& process, int execing_tid) {
  if (process.ring_work) {
    const auto hold = std::make_shared<HoldOnProcess>();
    process.ring_hold = hold;
    process.ring_work->hold_process_by(hold, execing_tid);
    process.ring_work.reset();
  }
}

bool waits_for_async_io(Thread& thread) {
  const Process& process = thread.process();
  if (const std::shared_ptr<HoldOnProcess> hold = process.ring_hold.lock()) {
    thread.wait_on(hold->release);
    return true;
  }
  AsyncIoContext* const context = process.async_io ? process.async_io->one_at_disk() : nullptr;
  if (context != nullptr) {
    thread.wait_on(context->waiters);
  }
  return context != nullptr;
}

bool is_kept_from_exit(Thread& thread, int status) {
  Process& process = thread.process();
  if (!std::exchange(process.has_begun_to_exit, true)) {
    // The core file is to show every thread.
    thread.kernel().files().core_dumps().note_death(process, process.exit_status.value_or(status));
    drop_ring_work(process);
  }
  thread.drop_waits();
  if (!has_a_call_to_end(process) && !waits_for_async_io(thread)) {
    close_files_that_wait(thread);
    if (!thread.is_held_by_disk()) {
      return false;
    }
    doom(process, status);
    return thread.sleep_while_held();
  }
  doom(process, status);
  if (process.threads().size() > 1) {
    exit_thread(thread, status);
    return true;
  }
  thread.end_call();
  waits_for_async_io(thread);
  thread.sleep();
  return true;
}

void exit_thread(Thread& thread, int status) {
  Process& process = thread.process();
  const auto heir = std::ranges::find_if(process.threads(), [&](const Thread* other) { return other != &thread; });
  if (heir != process.threads().end()) {
    leave_children_to(**heir, thread);
  }
  remove_thread(thread);
  if (process.zombie()) {
    become_zombie(process, status);
  }
}

void exit_process(Process& process, int status) {
  while (!process.zombie()) {
    remove_thread(*process.threads().front());
  }
  become_zombie(process, with_core_flag(process, status));
}

void exit_other_threads(Thread& survivor) {
  for (Thread* thread : std::list(survivor.process().threads())) {
    if (thread != &survivor && thread->is_held_by_disk()) {
      thread->doom();
    } else if (thread != &survivor) {
      leave_children_to(survivor, *thread);
      remove_thread(*thread);
    }
  }
}

void release_parent(Process& process) {
  if (std::exchange(process.holds_parent, false)) {
    process.exit_waiters.notify(EPOLLPRI);
  }
}

void destroy_all_processes(Kernel& kernel) {
  kernel.system_v() = {};
  ProcessTable& processes = kernel.processes();
  for (Process* process : processes.all()) {
    if (!process->zombie()) {
      for (Thread* thread : std::list(process->threads())) {
        processes.remove(*thread);
      }
      release_resources(*process);
    }
    processes.remove(*process);
  }
  processes.start_pids_again();
}

void add_exit_syscalls(SyscallTable& table) {
  table.add<sys_exit>(SYS_exit);
  table.add<sys_exit_group>(SYS_exit_group);
}

}  // namespace simclock::kernel

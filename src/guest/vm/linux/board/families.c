// SPDX-License-Identifier: GPL-2.0
// What init cannot see of the processes that it has started. A family is one of those, with all that descends from it.
#include <linux/fdtable.h>
#include <linux/in.h>
#include <linux/jhash.h>
#include <linux/mm.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>
#include <linux/slab.h>
#include <linux/uio.h>

#include "board.h"

// These are as in a process guest's supervisor.
#define SIGNALS_OF_CRASHES                                                                                        \
  (sigmask(SIGABRT) | sigmask(SIGSEGV) | sigmask(SIGBUS) | sigmask(SIGILL) | sigmask(SIGFPE) | sigmask(SIGTRAP) | \
   sigmask(SIGSYS))
#define REQUESTS_TO_LEAVE (sigmask(SIGTERM) | sigmask(SIGINT) | sigmask(SIGQUIT))

void simclock_note_fork(struct task_struct* child) {
  const struct arch_thread* parent = &current->group_leader->thread.arch;

  child->thread.arch.family = is_global_init(current) ? child->tgid : current->thread.arch.family;
  child->thread.arch.signals_from_kin = 0;
  child->thread.arch.own_signals = 0;
  child->thread.arch.signals_to_pass_on = 0;
  child->thread.arch.sent_away_by = 0;
  child->thread.arch.command = parent->command;
  child->thread.arch.has_listened = false;
  child->thread.arch.is_below_a_listener =
      !is_global_init(current) && (parent->has_listened || parent->is_below_a_listener);
  child->thread.arch.seeks_sdk_outlet = false;
}

void simclock_note_exec(void) {
  struct arch_thread* own = &current->thread.arch;
  u8 piece[256];

  if (!own->family) {
    return;
  }
  own->command = 0;
  for (unsigned long at = current->mm->arg_start; at < current->mm->arg_end; at += sizeof(piece)) {
    const int size = access_process_vm(current, at, piece, min(sizeof(piece), current->mm->arg_end - at), 0);

    own->command = jhash(piece, size, own->command);
  }
  simclock_tell(SIMCLOCK_COMMAND_RUNS, own->family, &own->command, sizeof(own->command));
}

// It will be dropped, or will only stop the process.
static bool goes_unfelt(struct task_struct* target, int signal) {
  const __sighandler_t handler = target->sighand->action[signal - 1].sa.sa_handler;

  return !sigismember(&target->blocked, signal) && !sigismember(&target->real_blocked, signal) &&
         (handler == SIG_IGN || (handler == SIG_DFL && (sig_kernel_ignore(signal) || sig_kernel_stop(signal))));
}

static void note_signal_from_kin(struct task_struct* target, int signal) {
  struct task_struct* parent = target->group_leader->real_parent->group_leader;

  target->group_leader->thread.arch.signals_from_kin |= sigmask(signal);
  parent->thread.arch.signals_to_pass_on |= same_thread_group(parent, current) ? 0 : sigmask(signal);
}

void simclock_note_signal(int family, struct task_struct* target, int signal, bool is_to_itself) {
  struct arch_thread* own = &target->group_leader->thread.arch;
  const u8 number = signal;

  if (!family || !own->family || (target->signal->flags & SIGNAL_GROUP_EXIT)) {
    return;
  }
  if (is_to_itself) {
    own->own_signals |= signal == SIGPIPE ? 0 : sigmask(signal);
    if (own->signals_to_pass_on & sigmask(signal)) {
      note_signal_from_kin(target, signal);
    }
  } else if (family == own->family) {
    note_signal_from_kin(target, signal);
    own->own_signals |= same_thread_group(target, current) ? sigmask(signal) & SIGNALS_OF_CRASHES : 0;
  } else if (!goes_unfelt(target, signal)) {
    own->sent_away_by = sigmask(signal) & REQUESTS_TO_LEAVE ? signal : own->sent_away_by;
    simclock_tell(SIMCLOCK_STRUCK, own->family, &number, 1);
  }
}

void simclock_note_broken_connection(void) { current->group_leader->thread.arch.own_signals |= sigmask(SIGPIPE); }

void simclock_note_pipe_write(struct file* pipe, const struct iov_iter* bytes) {
  const size_t size = min_t(size_t, iov_iter_count(bytes), SIMCLOCK_LAST_BYTES);
  struct iov_iter rest = *bytes;
  void* last __free(kfree) = NULL;

  if (!current->group_leader->thread.arch.sent_away_by || files_lookup_fd_raw(current->files, 1) != pipe) {
    return;
  }
  last = kmalloc(size, GFP_KERNEL);
  iov_iter_advance(&rest, iov_iter_count(bytes) - size);
  if (last && copy_from_iter_full(last, size, &rest)) {
    simclock_tell(SIMCLOCK_PARTING_WORDS, (u64)current->thread.arch.family << 32 | current->tgid, last, size);
  }
}

// See kernel::ChildDeath::is_spare.
static bool is_spare(const struct arch_thread* own, s32 status) {
  const struct task_struct* each;

  if (status == 0 || (status & 0x7f) || own->has_listened || own->is_below_a_listener) {
    return false;
  }
  for_each_process(each) {
    const struct arch_thread* other = &each->thread.arch;

    if (other->family == own->family && other->command == own->command &&
        (other->has_listened || other->is_below_a_listener) && !(each->signal->flags & SIGNAL_GROUP_EXIT)) {
      return true;
    }
  }
  return false;
}

void simclock_note_death(struct signal_struct* process) {
  const struct task_struct* leader = pid_task(process->pids[PIDTYPE_TGID], PIDTYPE_TGID);
  const s32 status = process->group_exit_code;

  if (!leader || !leader->thread.arch.family) {
    return;
  }
  if (leader->thread.arch.family == leader->tgid) {
    simclock_tell(SIMCLOCK_DIED, leader->tgid, &status, sizeof(status));
  } else {
    const struct arch_thread* own = &leader->thread.arch;
    const struct simclock_child_death death = {.signals_from_kin = own->signals_from_kin,
                                               .own_signals = own->own_signals,
                                               .pid = leader->tgid,
                                               .status = status,
                                               .sent_away_by = own->sent_away_by,
                                               .command = own->command,
                                               .has_execed = !(leader->flags & PF_FORKNOEXEC),
                                               .is_orphan = is_global_init(leader->real_parent),
                                               .has_listened = own->has_listened,
                                               .is_below_a_listener = own->is_below_a_listener,
                                               .is_spare = is_spare(own, status)};

    simclock_tell(SIMCLOCK_CHILD_DIED, own->family, &death, sizeof(death));
  }
}

void simclock_note_listener(u32 address, u16 port) {
  struct arch_thread* own = &current->group_leader->thread.arch;
  const struct simclock_listener listener = {own->command, port};

  if (!ipv4_is_loopback(address)) {
    own->has_listened = true;
    simclock_tell(SIMCLOCK_LISTENS, own->family, &listener, sizeof(listener));
  }
}

void simclock_note_exit(void) {
  const pid_t family = current->thread.arch.family;
  struct task_struct* other;

  if (!family || atomic_read(&current->signal->live) > 0) {
    return;
  }
  guard(rcu)();
  for_each_process(other) {
    if (other->thread.arch.family == family && atomic_read(&other->signal->live) > 0) {
      return;
    }
  }
  simclock_tell(SIMCLOCK_FAMILY_ENDED, family, NULL, 0);
}

static void spend_signal(u8 signal) {
  current->group_leader->thread.arch.returned_from = 0;
  simclock_tell(SIMCLOCK_SIGNAL_SPENT, current->tgid, &signal, 1);
}

void simclock_note_handler(const struct ksignal* signal, const void __user* context) {
  if (signal->info.si_code == SI_USER && signal->info.si_pid == 1) {
    current->thread.arch.handled = signal->sig;
    current->thread.arch.handled_context = (unsigned long)context;
    current->group_leader->thread.arch.returned_from = 0;
  } else if (signal->sig == current->group_leader->thread.arch.returned_from) {
    spend_signal(signal->sig);
  }
}

void simclock_note_return(const void __user* context) {
  const u8 signal = current->thread.arch.handled;

  if (!context || (unsigned long)context != current->thread.arch.handled_context) {
    return;
  }
  current->thread.arch.handled_context = 0;
  if (fatal_signal_pending(current) || sigismember(&current->pending.signal, signal) ||
      sigismember(&current->signal->shared_pending.signal, signal)) {
    return;
  }
  current->group_leader->thread.arch.returned_from = signal;
  if (current->sighand->action[signal - 1].sa.sa_handler == SIG_DFL) {
    spend_signal(signal);
  }
}

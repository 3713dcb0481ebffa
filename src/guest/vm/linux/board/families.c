// SPDX-License-Identifier: GPL-2.0
// What init cannot see of the processes that it has started. A family is one of those, with all that descends from it.
#include <linux/in.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>

#include "board.h"

// These are as in a process guest's supervisor.
#define SIGNALS_OF_CRASHES                                                                                        \
  (sigmask(SIGABRT) | sigmask(SIGSEGV) | sigmask(SIGBUS) | sigmask(SIGILL) | sigmask(SIGFPE) | sigmask(SIGTRAP) | \
   sigmask(SIGSYS))
#define REQUESTS_TO_LEAVE (sigmask(SIGTERM) | sigmask(SIGINT) | sigmask(SIGQUIT))

void simclock_note_fork(struct task_struct* child) {
  child->thread.arch.family = is_global_init(current) ? child->tgid : current->thread.arch.family;
  child->thread.arch.signals_from_kin = 0;
  child->thread.arch.own_signals = 0;
  child->thread.arch.sent_away_by = 0;
}

// It will be dropped, or will only stop the process.
static bool goes_unfelt(struct task_struct* target, int signal) {
  const __sighandler_t handler = target->sighand->action[signal - 1].sa.sa_handler;

  return !sigismember(&target->blocked, signal) && !sigismember(&target->real_blocked, signal) &&
         (handler == SIG_IGN || (handler == SIG_DFL && (sig_kernel_ignore(signal) || sig_kernel_stop(signal))));
}

void simclock_note_signal(int family, struct task_struct* target, int signal, bool is_to_itself) {
  struct arch_thread* own = &target->group_leader->thread.arch;
  const u8 number = signal;

  if (!family || !own->family || (target->signal->flags & SIGNAL_GROUP_EXIT)) {
    return;
  }
  if (is_to_itself) {
    own->own_signals |= signal == SIGPIPE ? 0 : sigmask(signal);
  } else if (family == own->family) {
    own->signals_from_kin |= sigmask(signal);
    own->own_signals |= same_thread_group(target, current) ? sigmask(signal) & SIGNALS_OF_CRASHES : 0;
  } else if (!goes_unfelt(target, signal)) {
    own->sent_away_by = sigmask(signal) & REQUESTS_TO_LEAVE ? signal : own->sent_away_by;
    simclock_tell(SIMCLOCK_STRUCK, own->family, &number, 1);
  }
}

void simclock_note_broken_connection(void) { current->group_leader->thread.arch.own_signals |= sigmask(SIGPIPE); }

static bool is_ended_by_kin(const struct arch_thread* child, int signal) {
  return child->signals_from_kin & ~(child->own_signals & SIGNALS_OF_CRASHES) & sigmask(signal);
}

void simclock_note_death(struct signal_struct* process) {
  const struct task_struct* leader = pid_task(process->pids[PIDTYPE_TGID], PIDTYPE_TGID);
  const s32 status = process->group_exit_code;
  const u8 signal = status & 0x7f;

  if (!leader || !leader->thread.arch.family) {
    return;
  }
  if (leader->thread.arch.family == leader->tgid) {
    simclock_tell(SIMCLOCK_DIED, leader->tgid, &status, sizeof(status));
  } else if (leader->thread.arch.sent_away_by) {
    const u8 cause[] = {leader->thread.arch.sent_away_by, false};

    simclock_tell(SIMCLOCK_CHILD_KILLED, leader->thread.arch.family, cause, sizeof(cause));
  } else if (signal && !is_ended_by_kin(&leader->thread.arch, signal)) {
    const u8 cause[] = {signal, (leader->thread.arch.own_signals & sigmask(signal)) != 0};

    simclock_tell(SIMCLOCK_CHILD_KILLED, leader->thread.arch.family, cause, sizeof(cause));
  }
}

void simclock_note_listener(u32 address) {
  if (!ipv4_is_loopback(address)) {
    simclock_tell(SIMCLOCK_LISTENS, current->thread.arch.family, NULL, 0);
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

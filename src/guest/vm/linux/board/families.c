// SPDX-License-Identifier: GPL-2.0
// What init cannot see of the processes that it has started. A family is one of those, with all that descends from it.
#include <linux/ptrace.h>
#include <linux/sched/signal.h>

#include "board.h"

void simclock_note_fork(struct task_struct* child) {
  child->thread.arch.family = is_global_init(current) ? child->tgid : current->thread.arch.family;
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

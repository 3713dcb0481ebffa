// SPDX-License-Identifier: GPL-2.0
// Turns what programs have done into time. The worker corrects each thread's prices, and says when it next stops.
#include <linux/sched/signal.h>
#include <linux/sched/task.h>
#include <linux/time-internal.h>

#include "board.h"

static u64 compute(u64 ns, bool is_user) {
  simclock_is_in_user_code = is_user;
  ns = time_travel_compute(ns, is_user);
  simclock_is_in_user_code = false;
  return ns;
}

#define PARTS_IN_A_PICOSECOND ((u64)SIMCLOCK_WORK_PER_CYCLE * SIMCLOCK_NO_CORRECTION)
#define PARTS_IN_A_NANOSECOND (1000 * PARTS_IN_A_PICOSECOND)

struct simclock_prices simclock_prices;
bool simclock_counts_programs;
u64 simclock_work;

// Init is no part of the experiment.
bool simclock_is_counted(const struct task_struct* task) {
  return simclock_counts_programs && !is_global_init((struct task_struct*)task) && !(task->flags & PF_KTHREAD);
}

bool simclock_is_charged(const struct task_struct* task) {
  return simclock_prices.cycle != 0 && simclock_is_counted(task);
}

// Interrupts come at their own instants and their work goes first. A task that they wake takes the CPU at once.
// Returns whether there was anything to pay.
static bool pay(unsigned long* debt, u64 parts_in_a_nanosecond, bool is_user) {
  bool has_paid = false;

  while (simclock_is_charged(current) && !fatal_signal_pending(current)) {
    if (simclock_interrupts_ns_left() > 0) {
      time_travel_compute(simclock_interrupts_ns_left(), false);
    } else if (*debt >= parts_in_a_nanosecond) {
      const u64 ns = compute(*debt / parts_in_a_nanosecond, is_user);

      *debt -= ns * parts_in_a_nanosecond;
    } else {
      break;
    }
    has_paid = true;
    if (need_resched()) {
      schedule();
    }
  }
  return has_paid;
}

void simclock_settle(void) {
  do {
    simclock_take_overdue_interrupts();
    simclock_wait_for_orders();
  } while (pay(&current->thread.arch.unpaid_kernel_time, PSEC_PER_NSEC, false));
}

static void ask_for_allowance(const struct simclock_run* last) {
  struct arch_thread* thread = &current->thread.arch;
  const struct simclock_spell spell = {.work_before_call = thread->work_before_call,
                                       .call_place = thread->call_place,
                                       .work = thread->work,
                                       .place = last->place,
                                       .sightings = last->sightings,
                                       .is_budget_spent = last->is_budget_spent && !last->ends_in_call};
  const struct simclock_allowance* allowance =
      (const void*)simclock_ask(SIMCLOCK_PRICE, (u64)current, &spell, sizeof(spell))->payload;

  thread->work_before_call = thread->call_place = thread->work = 0;
  thread->factor = allowance->factor;
  thread->budget = allowance->budget;
  thread->sightings_wanted = allowance->sightings;
}

void simclock_begin_pricing(void) {
  if (current->thread.arch.factor == 0) {
    ask_for_allowance(&(struct simclock_run){});
  }
}

void arch_release_task_struct(struct task_struct* task) {
  if (task->thread.arch.factor != 0) {
    simclock_tell(SIMCLOCK_THREAD_ENDED, (u64)task, NULL, 0);
  }
}

static s64 surcharge_for(const struct simclock_string* string) {
  return simclock_ask(SIMCLOCK_STRING, (u64)current, string, sizeof(*string))->reply.time;
}

void simclock_charge_run(const struct simclock_run* run) {
  struct arch_thread* thread = &current->thread.arch;
  const s64 string_work = run->string_work + (run->long_string ? surcharge_for(run->long_string) : 0);
  const s64 corrected = max(run->work * thread->factor + string_work * SIMCLOCK_NO_CORRECTION, 0LL);
  // The thread stops short of its budget by part of a block, which is too little for a turn of its own.
  const s64 spent = max_t(s64, corrected / thread->factor, run->is_budget_spent ? thread->budget : 0);

  simclock_work += corrected / SIMCLOCK_NO_CORRECTION;
  thread->budget -= spent;
  thread->work += spent;
  if (run->ends_in_call) {
    thread->work_before_call += thread->work;
    thread->work = 0;
    thread->call_place = run->place;
  }
  // Before time passes, since the next thread's sightings take the place of these.
  if (run->is_budget_spent || run->sightings != 0) {
    ask_for_allowance(run);
  }
  thread->unpaid_time += corrected * simclock_prices.cycle;
  pay(&thread->unpaid_time, PARTS_IN_A_NANOSECOND, true);
}

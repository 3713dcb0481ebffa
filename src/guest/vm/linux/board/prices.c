// SPDX-License-Identifier: GPL-2.0
// Turns what programs have done into time. The worker corrects each thread's prices, and says when it next stops.
#include <linux/sched/signal.h>
#include <linux/sched/task.h>
#include <linux/time-internal.h>

#include "board.h"

#define PAGE_FAULT_NS 500
#define PARTS_IN_A_PICOSECOND ((u64)SIMCLOCK_WORK_PER_CYCLE * SIMCLOCK_NO_CORRECTION)
#define PARTS_IN_A_NANOSECOND (1000 * PARTS_IN_A_PICOSECOND)

struct simclock_prices simclock_prices;

// Init is no part of the experiment.
bool simclock_is_charged(void) { return simclock_prices.cycle != 0 && !is_global_init(current); }

// Interrupts come at their own instants, and a task that they wake takes the CPU at once.
static void charge(u64 parts, bool is_user) {
  struct arch_thread* thread = &current->thread.arch;
  u64 ns;

  thread->unpaid_time += parts;
  ns = thread->unpaid_time / PARTS_IN_A_NANOSECOND;
  thread->unpaid_time %= PARTS_IN_A_NANOSECOND;
  while (ns > 0 && !fatal_signal_pending(current)) {
    ns -= time_travel_compute(ns, is_user);
    if (need_resched()) {
      schedule();
    }
  }
}

void simclock_charge_page_fault(void) {
  if (simclock_prices.cycle != 0) {
    time_travel_ndelay(PAGE_FAULT_NS);
  }
}

void simclock_charge_copies(void) {
  const u64 bytes = current->thread.arch.copied_bytes;
  const u64 warm = min(bytes, simclock_prices.warm_copy_bytes);
  const u64 picoseconds = warm * simclock_prices.byte_copied + (bytes - warm) * simclock_prices.cold_byte_copied;

  current->thread.arch.copied_bytes = 0;
  if (simclock_is_charged()) {
    charge(picoseconds * PARTS_IN_A_PICOSECOND, false);
  }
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

void simclock_charge_run(const struct simclock_run* run) {
  struct arch_thread* thread = &current->thread.arch;
  const s64 corrected = max(run->work * thread->factor + run->string_work * SIMCLOCK_NO_CORRECTION, 0LL);
  // The thread stops short of its budget by part of a block, which is too little for a turn of its own.
  const s64 spent = max_t(s64, corrected / thread->factor, run->is_budget_spent ? thread->budget : 0);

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
  charge(corrected * simclock_prices.cycle, true);
}

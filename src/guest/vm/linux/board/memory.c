// SPDX-License-Identifier: GPL-2.0
// Makes a shortage of memory end as it does on a real machine.
#include <linux/mm.h>
#include <linux/oom.h>
#include <linux/sched/signal.h>
#include <linux/sizes.h>
#include <linux/time-internal.h>
#include <linux/vmstat.h>

#include "board.h"

#define REREAD_NS 4000  // A page at 1 GB/s.

static bool has_program_to_kill(void) {
  struct task_struct *process, *thread;

  guard(rcu)();
  for_each_process_thread(process, thread) {
    if (thread->mm && !is_global_init(thread) && !test_bit(MMF_OOM_SKIP, &thread->mm->flags)) {
      return true;
    }
  }
  return false;
}

// The kernel kills for memory only when nothing can be dropped, and programs' code always could be.
// With nobody to kill it would panic, so then only enough is kept for init to run.
bool simclock_is_page_cache_least(void) {
  const unsigned long cached = global_node_page_state(NR_ACTIVE_FILE) + global_node_page_state(NR_INACTIVE_FILE);

  return cached <= SZ_256K / PAGE_SIZE ||
         (cached <= min(totalram_pages() / 32, (unsigned long)SZ_16M / PAGE_SIZE) && has_program_to_kill());
}

// A page starts out active if it was dropped only a short while ago. Were that free, thrashing would stop the clock.
void simclock_charge_reread(struct folio* page) {
  if (folio_test_active(page)) {
    time_travel_ndelay(REREAD_NS);
  }
}

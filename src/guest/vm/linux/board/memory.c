// SPDX-License-Identifier: GPL-2.0
// Keeps the host's handling of memory from programs, and makes a shortage end as it does on a real machine.
#include <asm/unistd.h>
#include <linux/mm.h>
#include <linux/oom.h>
#include <linux/personality.h>
#include <linux/sched/signal.h>
#include <linux/sizes.h>
#include <linux/time-internal.h>
#include <linux/vmstat.h>

#include <asm/tlbflush.h>

#include "board.h"

#define FAULT_ON_PRESENT_PAGE 1
#define ASK_FOR_PERSONALITY 0xffffffff
#define REREAD_NS 4000  // A page at 1 GB/s.

int simclock_restore_mapping(struct faultinfo* fault) {
  static s64 reported_at;
  const unsigned long page = FAULT_ADDRESS(*fault) & PAGE_MASK;
  pte_t* entry;
  bool is_mapped;

  if (!SEGV_IS_FIXABLE(fault) || page >= TASK_SIZE) {
    return false;
  }
  entry = virt_to_pte(current->mm, page);
  is_mapped = entry && pte_present(*entry) && pte_read(*entry);
  if (is_mapped && !(fault->error_code & FAULT_ON_PRESENT_PAGE) &&
      (!FAULT_WRITE(*fault) || (pte_write(*entry) && pte_young(*entry) && pte_dirty(*entry)))) {
    um_tlb_map_again(current->mm, page, *entry);
    if (simclock_is_report_due(&reported_at)) {
      simclock_tell(SIMCLOCK_REMAPPING, 0, NULL, 0);
    }
    return true;
  }
  // A handler can read this bit, so it may not tell what the host had in its page tables.
  fault->error_code = (fault->error_code & ~FAULT_ON_PRESENT_PAGE) | is_mapped;
  return false;
}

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

// User-mode Linux adds the random gap below its heap to the guest's memory.
static int __init require_fixed_addresses(void) {
  const long personality = syscall(__NR_personality, ASK_FOR_PERSONALITY);

  if (personality < 0 || !(personality & ADDR_NO_RANDOMIZE)) {
    simclock_host_failed("run VMs repeatably: it refuses personality(ADDR_NO_RANDOMIZE)", 0);
  }
  return 0;
}
early_initcall(require_fixed_addresses);

// SPDX-License-Identifier: GPL-2.0
// Adds up what the guest uses. Nothing in the kernel changes while the clock moves, so each move is counted whole.
#include <linux/mm.h>
#include <linux/sched/stat.h>

#include "board.h"

struct simclock_usage simclock_usage;
bool simclock_is_in_user_code;

void simclock_begin_move(void) {
  struct simclock_usage* usage = &simclock_usage;
  const bool is_idle = is_idle_task(current);
  const u64 shared = global_node_page_state(NR_SHMEM);

  usage->busy_for = is_idle ? simclock_interrupts_ns_left() : U64_MAX;
  usage->is_in_user_code = simclock_is_in_user_code;
  usage->queued = nr_running() - min(nr_running(), is_idle ? 0U : 1U);
  usage->disk_waiters = nr_iowait();
  usage->held_pages = global_node_page_state(NR_ANON_MAPPED) + shared;
  usage->cached_pages = global_node_page_state(NR_FILE_PAGES) - shared;
  usage->dirty_pages = global_node_page_state(NR_FILE_DIRTY);
}

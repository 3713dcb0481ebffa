// SPDX-License-Identifier: GPL-2.0
// The scenario's `disk.writeback`. Linux's own write-back only begins after 30 s, on timers that may be seconds late.
#include <linux/sched/signal.h>
#include <linux/syscalls.h>
#include <linux/time-internal.h>
#include <linux/workqueue.h>

#include "board.h"

static u64 delay;
static u64 oldest_write;  // 0 if a sync has begun since the last.

static void sync_all(struct work_struct* work) { ksys_sync(); }

static DECLARE_WORK(sync, sync_all);

static void on_due(struct time_travel_event* event) { queue_work(system_unbound_wq, &sync); }

static struct time_travel_event due = {.fn = on_due};

static void plan_sync(u64 now) {
  time_travel_del_event(&due);
  if (delay != 0 && oldest_write != 0) {
    time_travel_add_event_rel(&due, max(now, oldest_write + delay) - time_travel_now());
  }
}

void simclock_set_writeback(u64 now, u64 new_delay) {
  if (new_delay != delay) {
    delay = new_delay;
    plan_sync(now);
  }
}

// The kernel's threads make changes only as they write others back.
void simclock_note_change(void) {
  if (oldest_write == 0 && !(current->flags & PF_KTHREAD)) {
    oldest_write = time_travel_now();
    plan_sync(oldest_write);
  }
}

void simclock_note_sync_of_all(void) {
  oldest_write = 0;
  plan_sync(time_travel_now());
}

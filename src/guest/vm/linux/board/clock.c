// SPDX-License-Identifier: GPL-2.0
// The clock moves only as far as the worker allows.
#include <linux/pid_namespace.h>
#include <linux/sched/signal.h>
#include <linux/time-internal.h>

#include "board.h"

static u64 free_until;

static void tell_init_to_finish(struct time_travel_event* event) { send_sig(SIGPWR, init_pid_ns.child_reaper, 1); }

static struct time_travel_event finish = {.fn = tell_init_to_finish};

u64 simclock_advance(u64 target) {
  const struct simclock_answer* answer;

  if (target < free_until) {
    return target;
  }
  answer = simclock_ask(SIMCLOCK_ADVANCE, target, NULL, 0);
  free_until = answer->reply.free_until;
  if (answer->reply.kind == SIMCLOCK_PACKET) {
    simclock_nic_receive(answer->reply.time, answer->payload, answer->size);
  } else if (answer->reply.kind == SIMCLOCK_FINISH) {
    time_travel_add_event_rel(&finish, answer->reply.time - time_travel_now());
  }
  return answer->reply.time;
}

// SPDX-License-Identifier: GPL-2.0
// The clock moves only as far as the worker allows.
#include <linux/kfifo.h>
#include <linux/pid_namespace.h>
#include <linux/sched/signal.h>
#include <linux/time-internal.h>

#include "board.h"

static u64 free_until;

static void tell_init_to_finish(struct time_travel_event* event) { send_sig(SIGPWR, init_pid_ns.child_reaper, 1); }

static struct time_travel_event finish = {.fn = tell_init_to_finish};

static DEFINE_KFIFO(orders, void*, SIMCLOCK_MAX_ORDERS);

static void give_init_its_orders(struct time_travel_event* event) {
  struct kernel_siginfo info = {.si_signo = SIMCLOCK_ORDER_SIGNAL, .si_code = SI_QUEUE};

  while (kfifo_out(&orders, &info.si_ptr, 1) == 1) {
    send_sig_info(SIMCLOCK_ORDER_SIGNAL, &info, init_pid_ns.child_reaper);
  }
}

static struct time_travel_event order = {.fn = give_init_its_orders};

void simclock_end_grant(void) { free_until = 0; }

u64 simclock_advance(u64 target) {
  const struct simclock_answer* answer;

  if (target < free_until) {
    return target;
  }
  answer = simclock_ask(SIMCLOCK_ADVANCE, target, NULL, 0);
  free_until = answer->reply.free_until;
  if (answer->reply.kind == SIMCLOCK_PACKET) {
    simclock_nic_receive(answer->reply.time, answer->payload, answer->size);
  } else if (answer->reply.kind == SIMCLOCK_ORDER) {
    kfifo_in(&orders, (void* const*)answer->payload, 1);
    time_travel_add_event_rel(&order, answer->reply.time - time_travel_now());
  } else if (answer->reply.kind == SIMCLOCK_FINISH) {
    time_travel_add_event_rel(&finish, answer->reply.time - time_travel_now());
  }
  return answer->reply.time;
}

// SPDX-License-Identifier: GPL-2.0
// The clock moves only as far as the worker allows.
#include <linux/kfifo.h>
#include <linux/pid_namespace.h>
#include <linux/sched/clock.h>
#include <linux/sched/signal.h>
#include <linux/time-internal.h>

#include "board.h"

#define LONGEST_REAL_SILENCE_NS (100 * NSEC_PER_MSEC)

static u64 free_until;

static void tell_init_to_finish(struct time_travel_event* event) { send_sig(SIGPWR, init_pid_ns.child_reaper, 1); }

static struct time_travel_event finish = {.fn = tell_init_to_finish};

static DEFINE_KFIFO(orders, void*, SIMCLOCK_MAX_ORDERS);

unsigned long simclock_interventions;

// Only a timer's signal can be queued with no memory free. Init has taken each of these before its turn comes again.
static void give_init_its_orders(struct time_travel_event* event) {
  static struct sigqueue signals[SIMCLOCK_MAX_ORDERS];
  static unsigned long given;
  struct kernel_siginfo info = {.si_signo = SIMCLOCK_ORDER_SIGNAL, .si_code = SI_TIMER};

  while (kfifo_out(&orders, &info.si_ptr, 1) == 1) {
    struct sigqueue* signal = &signals[given++ % SIMCLOCK_MAX_ORDERS];

    ++simclock_interventions;
    *signal = (struct sigqueue){.list = LIST_HEAD_INIT(signal->list), .flags = SIGQUEUE_PREALLOC, .info = info};
    send_sigqueue(signal, task_tgid(init_pid_ns.child_reaper), PIDTYPE_TGID);
    signal->info.si_code = SI_KERNEL;  // No program can forge that.
  }
}

static struct time_travel_event order = {.fn = give_init_its_orders};

static bool holds_programs;
static DECLARE_WAIT_QUEUE_HEAD(held_programs);

static void release_programs(struct time_travel_event* event) { wake_up_all(&held_programs); }

static struct time_travel_event release = {.fn = release_programs};

// An order takes effect at its instant, or at the end of a pause, and the scheduler may not choose init first.
void simclock_wait_for_orders(void) {
  if (!is_global_init(current)) {
    wait_event_killable(held_programs, !holds_programs);
  }
}

// Every way to step, slew or warp a clock, or to announce a leap second, needs CAP_SYS_TIME. Even a step forward is
// refused, since the next boot would take it back. Init makes the scenario's own steps.
bool simclock_may_set_clock(void) {
  if (!is_global_init(current)) {
    simclock_tell(SIMCLOCK_CLOCK_KEPT, 0, NULL, 0);
  }
  return is_global_init(current);
}

static bool was_paused;
static u64 paused_ns;

// What threads are charged by. One that was charged for a pause would be kept off the core for as long again.
unsigned long long sched_clock(void) { return time_travel_now() - paused_ns; }

// The clock stops for one thing at a time, though all that fell due in a pause has the same instant.
void simclock_take_overdue_interrupts(void) {
  while (was_paused) {
    was_paused = false;
    time_travel_ndelay(0);
  }
}

void simclock_end_grant(void) { free_until = 0; }

// A short grant can take minutes of real time, and a silent VM is called stuck. No guest can tell where grants end.
bool simclock_is_report_due(void) {
  enum { CALLS_FOR_A_LOOK = 64 };
  static s64 reported_at __simclock_host;
  static unsigned int calls __simclock_host;
  struct timespec64 now;

  if (++calls % CALLS_FOR_A_LOOK != 0) {
    return false;
  }
  host_call(clock_gettime, CLOCK_MONOTONIC_COARSE, (long)&now);
  if (timespec64_to_ns(&now) - reported_at < LONGEST_REAL_SILENCE_NS) {
    return false;
  }
  reported_at = timespec64_to_ns(&now);
  return true;
}

// Checkpoints are taken while it waits here.
static noinline const struct simclock_answer* wait_for_grant(u64 target) {
  const struct simclock_answer* answer;

  __builtin_setjmp(simclock_resumption);
  while ((answer = simclock_ask(SIMCLOCK_ADVANCE, target, NULL, 0))->reply.kind == SIMCLOCK_SAVE) {
    simclock_tell_unchanged_pages();
  }
  barrier();  // With a tail call, this frame would be gone.
  return answer;
}

static u64 ask_to_advance(u64 target) {
  const struct simclock_answer* answer = wait_for_grant(target);
  u64 reached;

  if (answer->reply.kind == SIMCLOCK_POWER_LOST) {
    simclock_lose_power();
  }
  free_until = answer->reply.free_until;
  simclock_prices = answer->reply.prices;
  simclock_counts_programs = answer->reply.counts_programs;
  simclock_has_unread_flips = answer->reply.has_unread_flips;
  simclock_set_writeback(answer->reply.time, answer->reply.writeback);
  if (answer->reply.room_at != 0) {
    simclock_nic_expect_room(answer->reply.room_at);
  }
  if (answer->reply.time > target) {
    was_paused = true;
    paused_ns += answer->reply.time - target;
    ++simclock_interventions;
  }
  if (holds_programs && !answer->reply.holds_programs) {
    time_travel_add_event_rel(&release, answer->reply.time - time_travel_now());
  }
  holds_programs = answer->reply.holds_programs;
  if (answer->reply.kind == SIMCLOCK_PACKET) {
    simclock_nic_receive(simclock_take_arrival(), answer->reply.time);
  } else if (answer->reply.kind == SIMCLOCK_ORDER) {
    kfifo_in(&orders, (void* const*)answer->payload, 1);
    time_travel_add_event_rel(&order, answer->reply.time - time_travel_now());
  } else if (answer->reply.kind == SIMCLOCK_FINISH) {
    time_travel_add_event_rel(&finish, answer->reply.time - time_travel_now());
  }
  reached = answer->reply.time;
  if (answer->reply.has_disk_changed) {
    simclock_retime_disk(reached);  // Its questions overwrite the answer.
  }
  return reached;
}

// It does just what the worker would have answered.
static u64 advance(u64 target) {
  const struct simclock_arrival* next = simclock_nic_is_full() ? NULL : simclock_next_arrival();
  const bool meets_packet = next && next->due <= target;
  const u64 end = meets_packet ? max(next->due, time_travel_now()) : target;

  if (end >= free_until || simclock_is_report_due()) {
    return ask_to_advance(target);
  }
  if (meets_packet) {
    simclock_nic_receive(simclock_take_arrival(), end);
  }
  return end;
}

u64 simclock_advance(u64 target) {
  u64 reached;

  simclock_begin_move();
  reached = advance(target);
  simclock_use_for(&simclock_usage, max(min(reached, target), time_travel_now()) - time_travel_now());
  return reached;
}

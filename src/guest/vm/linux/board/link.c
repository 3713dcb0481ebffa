// SPDX-License-Identifier: GPL-2.0
// The link to the worker. Requests that need no reply wait in it until one does.
#include <net/ip.h>
#include <uapi/linux/futex.h>

#include "board.h"

static void pass_turn(void) {
  u32* turn = &simclock_link->turn;

  smp_store_release(turn, SIMCLOCK_WORKERS_TURN);
  host_call(futex, (long)turn, FUTEX_WAKE, 1);
  while (smp_load_acquire(turn) == SIMCLOCK_WORKERS_TURN) {
    host_call(futex, (long)turn, FUTEX_WAIT, SIMCLOCK_WORKERS_TURN);
  }
}

void simclock_tell(enum simclock_request_kind kind, u64 time, const void* payload, size_t size) {
  const size_t room = SIMCLOCK_ROOM_FOR((struct simclock_request){.size = size});
  struct simclock_request* request;

  if (simclock_link->request_bytes + room > sizeof(simclock_link->requests)) {
    pass_turn();
  }
  request = (void*)simclock_link->requests + simclock_link->request_bytes;
  *request = (struct simclock_request){.kind = kind,
                                       .size = size,
                                       .time = time,
                                       .now = time_travel_now(),
                                       .system_calls = simclock_system_calls,
                                       .work = simclock_work,
                                       .is_nic_full = simclock_nic_is_full(),
                                       .usage = simclock_usage};
  if (init_net.mib.tcp_statistics && init_net.mib.net_statistics) {
    request->tcp_retransmits = snmp_fold_field(init_net.mib.tcp_statistics, TCP_MIB_RETRANSSEGS);
    request->tcp_timeouts = snmp_fold_field(init_net.mib.net_statistics, LINUX_MIB_TCPTIMEOUTS);
  }
  memcpy(request + 1, payload, size);
  simclock_link->request_bytes += room;
}

const struct simclock_answer* simclock_ask(enum simclock_request_kind kind, u64 time, const void* payload,
                                           size_t size) {
  simclock_tell(kind, time, payload, size);
  pass_turn();
  return &simclock_link->answer;
}

const struct simclock_arrival* simclock_next_arrival(void) {
  const u32 taken = simclock_link->arrival_bytes_taken;

  return taken < simclock_link->arrival_bytes ? (void*)simclock_link->arrivals + taken : NULL;
}

const struct simclock_arrival* simclock_take_arrival(void) {
  const struct simclock_arrival* arrival = simclock_next_arrival();

  simclock_link->arrival_bytes_taken += SIMCLOCK_ROOM_FOR(*arrival);
  ++simclock_link->arrivals_taken;
  return arrival;
}

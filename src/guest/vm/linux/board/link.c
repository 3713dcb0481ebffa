// SPDX-License-Identifier: GPL-2.0
// The link to the worker.
#include <net/ip.h>
#include <os.h>

#include "board.h"

static struct {
  struct simclock_request request;
  u8 payload[SIMCLOCK_MAX_PAYLOAD];
} outgoing;
static struct simclock_answer incoming;

void simclock_tell(enum simclock_request_kind kind, u64 time, const void* payload, size_t size) {
  int result;

  outgoing.request = (struct simclock_request){.kind = kind,
                                               .time = time,
                                               .now = time_travel_now(),
                                               .system_calls = simclock_system_calls,
                                               .work = simclock_work,
                                               .is_nic_full = simclock_nic_is_full(),
                                               .usage = simclock_usage};
  if (init_net.mib.tcp_statistics && init_net.mib.net_statistics) {
    outgoing.request.tcp_retransmits = snmp_fold_field(init_net.mib.tcp_statistics, TCP_MIB_RETRANSSEGS);
    outgoing.request.tcp_timeouts = snmp_fold_field(init_net.mib.net_statistics, LINUX_MIB_TCPTIMEOUTS);
  }
  memcpy(outgoing.payload, payload, size);
  do {
    result = os_write_file(SIMCLOCK_LINK_FD, &outgoing, sizeof(outgoing.request) + size);
  } while (result == -EINTR);
  if (result < 0) {
    simclock_exit();
  }
}

const struct simclock_answer* simclock_ask(enum simclock_request_kind kind, u64 time, const void* payload,
                                           size_t size) {
  int result;

  simclock_tell(kind, time, payload, size);
  do {
    result = os_read_file(SIMCLOCK_LINK_FD, &incoming, sizeof(incoming.reply) + sizeof(incoming.payload));
  } while (result == -EINTR);
  if (result < (int)sizeof(incoming.reply)) {
    simclock_exit();
  }
  incoming.size = result - sizeof(incoming.reply);
  return &incoming;
}

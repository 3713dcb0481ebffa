// SPDX-License-Identifier: GPL-2.0
#pragma once

#include <linux/simclock.h>

#include "wire.h"

struct simclock_answer {
  struct simclock_reply reply;
  u8 payload[SIMCLOCK_MAX_PAYLOAD];
  size_t size;
};

void simclock_tell(enum simclock_request_kind kind, u64 time, const void* payload, size_t size);
// The answer lasts until the next call.
const struct simclock_answer* simclock_ask(enum simclock_request_kind kind, u64 time, const void* payload, size_t size);

void simclock_nic_receive(u64 time, const void* packet, size_t size);

extern u64 simclock_system_calls;

// SPDX-License-Identifier: GPL-2.0
#pragma once

#include <linux/simclock.h>
#include <simclock_host.h>

#include "translation.h"
#include "wire.h"

struct simclock_answer {
  struct simclock_reply reply;
  u8 payload[SIMCLOCK_MAX_PAYLOAD];
  size_t size;
};

// What a thread has done between two stops.
struct simclock_run {
  s64 work;
  s64 string_work;  // Not part of `work`, since no factor applies to it.
  unsigned long place;
  u32 sightings;
  bool ends_in_call;
  bool is_budget_spent;
};

void simclock_tell(enum simclock_request_kind kind, u64 time, const void* payload, size_t size);
// The answer lasts until the next call.
const struct simclock_answer* simclock_ask(enum simclock_request_kind kind, u64 time, const void* payload, size_t size);

void __noreturn simclock_exit(void);
// The worker will be asked before the clock next moves.
void simclock_end_grant(void);
void simclock_nic_receive(u64 time, const void* packet, size_t size);
bool simclock_nic_is_full(void);

// 0 if the instruction there cannot be fetched.
unsigned long simclock_translation_of(unsigned long address, bool is_stale, bool is_observed);
bool simclock_is_charged(void);  // The current task.
void simclock_charge_run(const struct simclock_run* run);
// Asks for the current thread's first allowance, unless it has one.
void simclock_begin_pricing(void);

long syscall(long number, ...);  // The host's C library.

static struct simclock_translations* const simclock_translations = (void*)SIMCLOCK_TRANSLATIONS_AT;
extern struct simclock_prices simclock_prices;
extern unsigned long simclock_orders_given;
extern u64 simclock_system_calls;
extern u64 simclock_computed_ns;

// SPDX-License-Identifier: GPL-2.0
#pragma once

#include <linux/simclock.h>
#include <simclock_host.h>

#include "translation.h"

struct simclock_answer {
  struct simclock_reply reply;
  u8 payload[SIMCLOCK_MAX_PAYLOAD];
  size_t size;
};

// What a thread has done between two stops.
struct simclock_run {
  s64 work;
  s64 string_work;                            // Not part of `work`, since no factor applies to it.
  const struct simclock_string* long_string;  // May be null.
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
// Whether it is so long, in real time, since `reported_at` that the worker has to hear something. It then moves that
// on.
bool simclock_is_report_due(s64* reported_at);
void simclock_wait_for_orders(void);
void simclock_take_overdue_interrupts(void);
void simclock_set_writeback(u64 now, u64 delay);
void simclock_retime_disk(u64 now);
void __noreturn simclock_lose_power(void);
long simclock_take_corruption(void __user* into);
long simclock_find_data(struct simclock_data __user* order);
long simclock_flip_bit(const struct simclock_flip __user* from);
int simclock_read_file(int handle, unsigned long long* offset, char* into, int length);
void simclock_nic_receive(const struct simclock_answer* packet);
bool simclock_nic_is_full(void);
void simclock_nic_expect_room(u64 at);
// Notes how the guest stands, in simclock_usage.
void simclock_begin_move(void);

// 0 if the instruction there cannot be fetched.
unsigned long simclock_translation_of(unsigned long address, bool is_stale, bool is_observed);
// Whether the instruction there has to run as a translation, or it would tell of the host's CPU.
bool simclock_is_telltale_at(unsigned long address);
bool simclock_is_single_stepped(const struct uml_pt_regs* registers);
bool simclock_is_counted(const struct task_struct* task);
bool simclock_is_charged(const struct task_struct* task);
void simclock_owe_for_call(const struct uml_pt_regs* call);
// How long the core is still busy with work that was no thread's.
u64 simclock_interrupts_ns_left(void);
// It pays nothing to wake for work that begins now.
void simclock_keep_core_awake(void);
void simclock_charge_run(const struct simclock_run* run);
// Asks for the current thread's first allowance, unless it has one.
void simclock_begin_pricing(void);
// The host's debug registers hold the current thread's between these two. False if it has none.
bool simclock_arm_watchpoints(void);
void simclock_disarm_watchpoints(void);
// Each of these has a bit for each debug register: those that the host's last debug trap was for, and those that are
// the current thread's breakpoints on that instruction.
unsigned long simclock_watchpoints_met(void);
unsigned long simclock_breakpoints_at(unsigned long address);
// For a debugger to read: what the host says after a run in place, or else that these were met.
void simclock_take_debug_status(void);
void simclock_set_debug_status(unsigned long met);
#define SIMCLOCK_STEP_MET BIT(14)  // Beside those of the debug registers: a single step has ended.
// Makes the process's translations stop at the current thread's breakpoints, and at no others.
void simclock_follow_breakpoints(void);

long syscall(long number, ...);  // The host's C library.

static struct simclock_translations* const simclock_translations = (void*)SIMCLOCK_TRANSLATIONS_AT;
extern unsigned long simclock_interventions;  // Orders and pauses so far.
extern u64 simclock_system_calls;
extern u64 simclock_work;
extern struct simclock_usage simclock_usage;
extern bool simclock_is_in_user_code;
extern bool simclock_counts_programs;

struct simclock_disk {
  unsigned int number;
  u64 first_sector;  // In the host's file.
  bool is_raw;
  struct super_block* file_system;  // Once init has mounted it.
};
extern struct simclock_disk simclock_disks[SIMCLOCK_MAX_DISKS];
struct block_device;
struct simclock_disk* simclock_disk_of(struct block_device* device);

// SPDX-License-Identifier: GPL-2.0
#pragma once

#include <linux/simclock.h>

#include "host.h"
#include "link.h"
#include "shared_files.h"

enum { SIMCLOCK_CODE_SEGMENT = 0x33, SIMCLOCK_STACK_SEGMENT = 0x2b };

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
// Null if the worker has offered no more.
const struct simclock_arrival* simclock_next_arrival(void);
const struct simclock_arrival* simclock_take_arrival(void);

void __noreturn simclock_exit(void);
// The worker will be asked before the clock next moves.
void simclock_end_grant(void);
// Whether it is so long, in real time, since it last said so that the worker has to hear something.
bool simclock_is_report_due(void);
void simclock_wait_for_orders(void);
void simclock_take_overdue_interrupts(void);
void simclock_set_writeback(u64 now, u64 delay);
void simclock_tell_unchanged_pages(void);
void simclock_retime_disk(u64 now);
void __noreturn simclock_lose_power(void);
long simclock_take_corruption(void __user* into);
long simclock_find_data(struct simclock_data __user* order);
long simclock_flip_bit(const struct simclock_flip __user* from);
int simclock_read_file(int handle, unsigned long long* offset, char* into, int length);
// Gives a page of the file with that handle its bytes. False if they have to be copied.
bool simclock_borrow(struct folio* page, int handle);
// Its number among the pages of the worker's shared files. 0 unless it is borrowed.
unsigned long simclock_shared_page_of(const struct page* page);
// Before the worker reads those bytes by their physical address.
void simclock_fill_frames(struct page* first, size_t offset, size_t bytes);
// Unlike page_address(), it leaves a borrowed page so. It holds only until the clock moves.
const void* simclock_bytes_of(const struct page* page);
void simclock_nic_receive(const struct simclock_arrival* packet, u64 at);
bool simclock_nic_is_full(void);
void simclock_nic_expect_room(u64 at);
extern unsigned int simclock_mtu;
bool simclock_is_in_train(u8 protocol, size_t size);
// `plain` is the price of sending one, or of receiving it. The packets after it may then have another.
u64 simclock_price_packet(u64 plain, u8 protocol, size_t size);
// Notes how the guest stands, in simclock_usage.
void simclock_begin_move(void);

// Runs the current thread until it has a reason of its own to stop, and lets the time pass that this takes.
struct simclock_stop simclock_compute(struct uml_pt_regs* registers);
// Whether the thread stands at an entry of the vsyscall page, whose call has then been made.
bool simclock_emulate_vsyscall(struct uml_pt_regs* registers);
// These are for the current process.
void simclock_empty_directory(void);
// For the kernel's fault there. False unless it was a store to the directory, which can now be repeated.
bool simclock_open_directory_at(unsigned long address);
void simclock_forget_outdated_code(void);
void simclock_forget_code(struct mm_struct* mm, unsigned long start, unsigned long size);
struct page* simclock_runnable_page_at(unsigned long address);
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
// Gives the host the current thread's debug registers. False if it has none.
bool simclock_arm_watchpoints(void);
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

static struct simclock_link* const simclock_link = (void*)SIMCLOCK_LINK_AT;
static struct simclock_variables* const simclock_variables = (void*)SIMCLOCK_LINK_AT;
static struct simclock_translations* const simclock_translations = (void*)SIMCLOCK_TRANSLATIONS_AT;
extern unsigned long simclock_interventions;  // Orders and pauses so far.
extern u64 simclock_system_calls;
extern u64 simclock_work;
extern struct simclock_usage simclock_usage;
extern bool simclock_is_in_user_code;
extern bool simclock_counts_programs;
extern bool simclock_has_unread_flips;

struct simclock_disk {
  unsigned int number;
  u64 first_sector;  // In the row of all of them.
  bool is_raw;
  struct super_block* file_system;  // Once init has mounted it.
};
extern struct simclock_disk simclock_disks[SIMCLOCK_MAX_DISKS];
struct block_device;
struct simclock_disk* simclock_disk_of(struct block_device* device);

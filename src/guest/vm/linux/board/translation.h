// SPDX-License-Identifier: GPL-2.0 OR MIT
// The memory in which the worker puts translations of its VMs' programs, which count what their instructions cost.
// A translation belongs to a page of code, and serves every program that has that page, at whatever address.
#pragma once

#include <linux/types.h>

// Where each VM has it, and its own simclock_link. No program can map anything so high.
#define SIMCLOCK_TRANSLATIONS_AT 0x5a5a00000000UL
#define SIMCLOCK_LINK_AT (SIMCLOCK_TRANSLATIONS_AT - (1 << 20))

enum {
  SIMCLOCK_PAGE_BYTES = 4096,
  SIMCLOCK_LONGEST_INSTRUCTION = 15,
  SIMCLOCK_ADDRESS_BITS = 46,  // Of a program's addresses.
  SIMCLOCK_MAX_CODE_PAGES = 1 << 15,
  SIMCLOCK_MAX_SHARED_PAGES = 1 << 26,
  SIMCLOCK_MAX_SITES = 24 << 20,
  SIMCLOCK_MAX_CODE_BYTES = 512 << 20,
  SIMCLOCK_MAX_SIGHTINGS = 512,  // A thread stops at the first block after so many.
  SIMCLOCK_LONGEST_BLOCK = 64,
  SIMCLOCK_DEBUG_ADDRESSES = 4,
  SIMCLOCK_SCRATCH_REGISTER = 10,
  SIMCLOCK_COUNT_REGISTER = 11,  // It holds `work_left`, while the program's own value is kept.
  SIMCLOCK_GS_REGISTER = 12,     // Stands for the base of gs, since r12 is never borrowed.
  SIMCLOCK_PROBE_SHIFT = 32,     // A probe rotates its number by so much, into the scratch register.
  SIMCLOCK_PROBE_BYTES = 6,      // Of the load that follows.
  SIMCLOCK_NOTE_BYTES = 10,      // Of the instruction that sets `site`, before a jump into the kernel.
  SIMCLOCK_WORK_PER_CYCLE = 8,
  SIMCLOCK_WORK_PER_COMPARISON = 16,  // In a `rep` string.
  SIMCLOCK_NO_CORRECTION = 1024,      // As a factor.
};

// A piece of a `rep` string that copies or fills, as it began.
struct simclock_string {
  __u64 source;
  __u64 destination;
  __u64 bytes;
  __u64 elements_after;
  __u8 width;
  __u8 reads;
  __u8 writes;
  __u8 is_backwards;
};

// The running thread's.
struct simclock_variables {
  __s64 work_left;
  __s64 string_credit;  // Less than 0, by as much of the work as was for the lengths of strings.
  __s64 next_sighting;  // In bytes, from number SIMCLOCK_MAX_SIGHTINGS.
  __u64 page;           // The address of the page of code that it is in.
  __u64 target;         // Of its last jump to another page.
  __u64 fs_base;
  __u64 is_string_paid;  // The next `rep` string was charged in full before a fault interrupted it.
  __u64 string_length;
  __u64 string_rest;     // What rcx lacks while a piece of a long string runs.
  __u64 may_cross_edge;  // The next page may be run, although the directory may not say so.
  __u64 chance;          // What `rdrand` gives. The thread stops after each.
  __u64 x87_site;        // The address of its last x87 instruction.
  // Its last indirect branch: the offset, plus SIMCLOCK_PAGE_BYTES times what that added to rsp.
  __s64 last_branch;
  __u64 passes_breakpoint;  // It has yet to run its first instruction, whose breakpoint has been met already.
  __u64 zero;
  __u32 site;                          // The number of the one at which it has jumped into the kernel.
  struct simclock_string long_string;  // If it has any bytes, the thread stops after it.
  __u64 kept[16];                      // Registers that a translation has borrowed, by the CPU's numbers.
};

// Each page has a second, observed translation, which notes one of these before each instruction.
struct simclock_sighting {
  __u64 registers[16];  // Only those of its addresses are set.
  __u64 page;
  __u32 offset;
  __u32 instruction;  // The worker's number for it.
};

enum simclock_site_kind {
  SIMCLOCK_SITE_PROGRAM,  // What stops here is the program's own instruction.
  SIMCLOCK_SITE_STRING,   // The same, and it has been paid for.
  SIMCLOCK_SITE_SEARCH,  // The same: a string that compares, and pays afterwards for what rcx lacks of `string_length`.
  SIMCLOCK_SITE_CHECK,   // It reads the program's code, to see whether that has changed.
  // These three are loads that fault for a number that is no program's address.
  SIMCLOCK_SITE_BUDGET_PROBE,  // Of the work that is left.
  SIMCLOCK_SITE_LOAD_PROBE,    // Of the instruction's address, less `displacement`.
  SIMCLOCK_SITE_STORE_PROBE,
  // Each of the rest is a jump into the kernel.
  SIMCLOCK_SITE_STOP,
  SIMCLOCK_SITE_CALL,     // The instruction before is `syscall`.
  SIMCLOCK_SITE_REFUSAL,  // It stands for a protection fault, which would take the host far longer.
  SIMCLOCK_SITE_STALE,    // The program has changed this code.
  SIMCLOCK_SITE_EDGE,     // The instruction reaches into a page that is not in the directory.
  SIMCLOCK_SITE_FAR,      // The instruction is a far branch, which has to run in place.
  SIMCLOCK_SITE_BREAK,    // A debugger has a hardware breakpoint here.
  SIMCLOCK_SITE_MISS,     // `target` has no translation that this process knows of.
  SIMCLOCK_SITE_ARRIVAL,  // The budget is spent on the way to `target`.
};

// How to find the program's own state from that of the translated code, from `code` up to the next site.
struct simclock_site {
  __u32 code;
  __u16 offset;  // From `page`.
  __u16 kept;    // A bit for each borrowed register.
  __u32 unearned_work;
  __s16 displacement;
  __u8 kind;
  __u8 is_boundary;  // At `code` itself no instruction of the program is half done.
};

// All that translations write to. A VM's link begins with it.
struct simclock_workspace {
  struct simclock_variables variables;
  __u64 way_out;  // Where they jump into the kernel.
  // AVX-512's registers pass through this, between the host's layout and a program's area.
  __u8 host_area[SIMCLOCK_PAGE_BYTES] __attribute__((aligned(64)));
  struct simclock_sighting sightings[SIMCLOCK_MAX_SIGHTINGS + SIMCLOCK_LONGEST_BLOCK];
};

// Translated code is named by its distance from the start of this.
struct simclock_translations {
  __u32 site_count;
  __u32 clearings;  // How often all translations have been dropped.
  __u8 code[SIMCLOCK_MAX_CODE_BYTES] __attribute__((aligned(SIMCLOCK_PAGE_BYTES)));
  struct simclock_site sites[SIMCLOCK_MAX_SITES];
  // For each byte of a page, its translation or 0: first the plain ones, and then the observed.
  __u32 entries[SIMCLOCK_MAX_CODE_PAGES][2][SIMCLOCK_PAGE_BYTES];
  // For each page of the worker's shared files: 0, or 1 more than its place in `entries`.
  __u16 places[SIMCLOCK_MAX_SHARED_PAGES];
};

// A probe loads from here, with the top half of its number as the offset. Only the start can be read.
#define SIMCLOCK_PROBES_AT (SIMCLOCK_TRANSLATIONS_AT + (1UL << 32))
#define SIMCLOCK_READABLE_PROBE_BYTES (1UL << (SIMCLOCK_ADDRESS_BITS - SIMCLOCK_PROBE_SHIFT))

// Each process has its own directory, with 64 bits for each page: 0, or where its `entries` would lie for address 0.
#define SIMCLOCK_DIRECTORY_AT (SIMCLOCK_PROBES_AT + (1UL << 32))
#define SIMCLOCK_DIRECTORY_BYTES ((1UL << SIMCLOCK_ADDRESS_BITS) / SIMCLOCK_PAGE_BYTES * sizeof(__u64))

// The payload of SIMCLOCK_TRANSLATE.
struct simclock_code_page {
  __u64 frame;        // 0 if the page cannot change while it is mapped. Otherwise a number that stands for its memory.
  __u64 shared_page;  // If not 0, its place in `places`.
  __u16 breakpoints[SIMCLOCK_DEBUG_ADDRESSES];  // Each is 0, or 1 more than the offset of a debugger's.
  __u16 entry;
  __u8 is_observed;
  __u8 is_stale;  // What `entry` has no longer matches the page.
  __u32 size;     // It includes the start of the next page, if the program has that.
  __u8 bytes[SIMCLOCK_PAGE_BYTES + SIMCLOCK_LONGEST_INSTRUCTION];
};

// What a thread has done since its last allowance. Places are where it went on.
struct simclock_spell {
  __s64 work_before_call;  // Before its last system call.
  __u64 call_place;        // 0 if it made none.
  __s64 work;              // After that.
  __u64 place;
  __u32 sightings;
  __u32 is_budget_spent;
};

struct simclock_allowance {
  __s64 factor;     // It corrects the prices of blocks for what only the thread's data can tell.
  __s64 budget;     // The work after which the thread stops.
  __s64 sightings;  // With 0 it is not observed.
};

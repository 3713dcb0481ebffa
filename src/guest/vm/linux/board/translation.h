// SPDX-License-Identifier: GPL-2.0 OR MIT
// The memory in which the worker puts translations of a VM's programs, which count what their instructions cost.
// A translation belongs to a page of code, and serves every program that has that page, at whatever address.
#pragma once

#include <linux/types.h>

// Where the kernel and all programs have it. No program can map anything so high.
#define SIMCLOCK_TRANSLATIONS_AT 0x5a5a00000000UL

enum {
  SIMCLOCK_PAGE_BYTES = 4096,
  SIMCLOCK_LONGEST_INSTRUCTION = 15,
  SIMCLOCK_ADDRESS_BITS = 46,  // Of a program's addresses.
  SIMCLOCK_MAX_CODE_PAGES = 1 << 13,
  SIMCLOCK_MAX_SITES = 6 << 20,
  SIMCLOCK_MAX_CODE_BYTES = 96 << 20,
  SIMCLOCK_MAX_SIGHTINGS = 512,  // A thread stops at the first block after so many.
  SIMCLOCK_LONGEST_BLOCK = 64,
  SIMCLOCK_DEBUG_ADDRESSES = 4,
  SIMCLOCK_WRITABLE_BYTES = 22 * SIMCLOCK_PAGE_BYTES,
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
  __s64 string_credit;   // Less than 0, by as much of the work as was for the lengths of strings.
  __s64 next_sighting;   // In bytes, from number SIMCLOCK_MAX_SIGHTINGS.
  __u64 page;            // The address of the page of code that it is in.
  __u64 target;          // Of its last jump to another page.
  __u64 next;            // The translation of that.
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
  // Each of the rest is a breakpoint that leads into the kernel.
  SIMCLOCK_SITE_STOP,
  SIMCLOCK_SITE_STALE,  // The program has changed this code.
  SIMCLOCK_SITE_EDGE,   // The instruction reaches into a page that is not in the directory.
  SIMCLOCK_SITE_FAR,    // The instruction is a far branch, which has to run in place.
  SIMCLOCK_SITE_BREAK,  // A debugger has a hardware breakpoint here.
  SIMCLOCK_SITE_MISS,   // `target` has no translation that this process knows of.
};

// How to find the program's own state from that of the translated code, from `code` up to the next site.
struct simclock_site {
  __u32 code;
  __u16 offset;  // From `page`.
  __u16 kept;    // A bit for each borrowed register.
  __u32 unearned_work;
  __u16 kind;
  __u16 is_boundary;  // At `code` itself no instruction of the program is half done.
};

// Translated code is named by its distance from the start of this.
struct simclock_translations {
  union {
    struct {
      struct simclock_variables variables;
      struct simclock_sighting sightings[SIMCLOCK_MAX_SIGHTINGS + SIMCLOCK_LONGEST_BLOCK];
      // AVX-512's registers pass through this, between the host's layout and a program's area.
      __u8 host_area[SIMCLOCK_PAGE_BYTES] __attribute__((aligned(64)));
    };
    __u8 writable[SIMCLOCK_WRITABLE_BYTES];  // All that programs can write to.
  };
  __u32 site_count;
  __u32 clearings;  // How often all translations have been dropped.
  struct simclock_site sites[SIMCLOCK_MAX_SITES];
  // For each byte of a page, its translation or 0: first the plain ones, and then the observed.
  __u32 entries[SIMCLOCK_MAX_CODE_PAGES][2][SIMCLOCK_PAGE_BYTES];
  __u8 code[SIMCLOCK_MAX_CODE_BYTES];
};

// Each process has its own directory, with 64 bits for each page: 0, or where its `entries` would lie for address 0.
#define SIMCLOCK_DIRECTORY_AT (SIMCLOCK_TRANSLATIONS_AT + (512 << 20))
#define SIMCLOCK_DIRECTORY_BYTES ((1UL << SIMCLOCK_ADDRESS_BITS) / SIMCLOCK_PAGE_BYTES * sizeof(__u64))

// The payload of SIMCLOCK_TRANSLATE.
struct simclock_code_page {
  __u64 frame;  // 0 if the page cannot change while it is mapped. Otherwise a number that stands for its memory.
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

// SPDX-License-Identifier: GPL-2.0
// Sets up the kernel's first host process, for a boot or to go on from a checkpoint.
#include <as-layout.h>
#include <asm/sections.h>
#include <linux/mman.h>
#include <linux/personality.h>
#include <linux/signal.h>

#include "board.h"

#define ASK_FOR_PERSONALITY 0xffffffff
#define PAST_OURS (SIMCLOCK_SHARED_FILES_AT + sizeof(struct simclock_shared_files))

extern char __simclock_host_start[], __simclock_host_end[], __binary_start[];
extern char* program_invocation_name;

void* simclock_resumption[5];

static void map(unsigned long at, size_t size, long protection, long flags, long descriptor, long offset) {
  host_must(host_call(mmap, at, size, protection, flags | MAP_FIXED | MAP_NORESERVE, descriptor, offset),
            "map a VM's memory (see ulimit -v)");
}

static void map_memory_file(unsigned long start, unsigned long end) {
  map(start, end - start, PROT_READ | PROT_WRITE, MAP_SHARED, SIMCLOCK_MEMORY_FD, start - (long)__binary_start);
}

// The kernel's variables take the place in the memory file that its image has in physical memory.
static void share_variables(bool is_boot) {
  const unsigned long start = (unsigned long)__start_ro_after_init & PAGE_MASK;

  for (unsigned long page = start; is_boot && page < (unsigned long)__bss_start; page += PAGE_SIZE) {
    if (memchr_inv((void*)page, 0, PAGE_SIZE)) {
      host_must(host_call(pwrite64, SIMCLOCK_MEMORY_FD, page, PAGE_SIZE, page - (long)__binary_start),
                "supply a VM's memory");
    }
  }
  map_memory_file(start, PAGE_ALIGN((unsigned long)__bss_stop));
}

void simclock_set_host_handler(int signal, void* handler, unsigned long flags) {
  extern void simclock_return_from_handler(void);
  const struct {
    void* handler;
    unsigned long flags;
    void* restorer;
    u64 mask;
  } action = {handler, flags | SA_RESTORER, simclock_return_from_handler};

  host_must(host_call(rt_sigaction, signal, (long)&action, 0, sizeof(action.mask)), "catch a VM's faults");
}

static void take_signals(void) {
  const u64 none = 0;

  simclock_set_host_handler(SIGHUP, SIG_IGN, 0);
  simclock_set_host_handler(SIGINT, SIG_DFL, 0);
  simclock_set_host_handler(SIGTERM, SIG_DFL, 0);
  simclock_catch_faults();
  host_call(rt_sigprocmask, SIG_SETMASK, (long)&none, 0, sizeof(none));
}

void simclock_start_host(int count, char** words) {
  const bool is_boot = strcmp(words[count - 1], SIMCLOCK_RESUME) != 0;
  const long personality = host_call(personality, ASK_FOR_PERSONALITY);

  BUILD_BUG_ON(sizeof(struct simclock_link) > SIMCLOCK_TRANSLATIONS_AT - SIMCLOCK_LINK_AT);
  BUILD_BUG_ON(SIMCLOCK_TRANSLATIONS_AT + sizeof(struct simclock_translations) > SIMCLOCK_PROBES_AT);
  // Without the link there is no way to say what has failed.
  if (host_call(mmap, SIMCLOCK_LINK_AT, sizeof(struct simclock_link), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                SIMCLOCK_LINK_FD) < 0) {
    simclock_exit();
  }
  simclock_link->pids[0] = host_call(getpid);
  // User-mode Linux adds the random gap below its heap to the guest's memory.
  if (personality < 0 || !(personality & ADDR_NO_RANDOMIZE)) {
    simclock_host_failed("run VMs repeatably: it refuses personality(ADDR_NO_RANDOMIZE)", 0);
  }
  map((long)__simclock_host_start, __simclock_host_end - __simclock_host_start, PROT_READ | PROT_WRITE,
      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  map(SIMCLOCK_TRANSLATIONS_AT, sizeof(struct simclock_translations), PROT_READ | PROT_EXEC, MAP_SHARED,
      SIMCLOCK_TRANSLATIONS_FD, 0);
  map(SIMCLOCK_PROBES_AT, SIMCLOCK_READABLE_PROBE_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  simclock_empty_directory();
  map(SIMCLOCK_SHARED_FILES_AT, sizeof(struct simclock_shared_files), PROT_READ, MAP_SHARED, SIMCLOCK_SHARED_FILES_FD,
      0);
  share_variables(is_boot);
  simclock_find_vector_layout();
  take_signals();
  if (!is_boot) {
    host_call(setsid);
    map_memory_file(uml_reserved, high_physmem);
    __builtin_longjmp(simclock_resumption, 1);
  }
}

// It is the same on every host, and leaves room round all of it for any displacement.
bool simclock_is_near_the_hosts(unsigned long address) {
  const unsigned long slack = 1UL << 34, top = 1UL << 47;

  return (address >= (unsigned long)__binary_start - slack && address < PAST_OURS + slack) ||
         (address >= top - slack && address < top);
}

unsigned long simclock_most_memory(void) {
  return SIMCLOCK_LINK_AT - (unsigned long)__binary_start - 2 * (VMALLOC_END - VMALLOC_START);
}

// With the pages that tell the host's time. The command line stays, so that `ps` can tell whose process this is.
void simclock_unmap_host_stack(void) {
  const unsigned long command_line = (unsigned long)program_invocation_name & PAGE_MASK;

  memset((void*)command_line, 0, offset_in_page(program_invocation_name));
  host_call(munmap, PAST_OURS, command_line - PAST_OURS);
  // Without this page below it, the stack would grow again to meet a wild pointer.
  map(command_line - PAGE_SIZE, PAGE_SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

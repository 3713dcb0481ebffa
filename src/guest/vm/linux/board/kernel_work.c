// SPDX-License-Identifier: GPL-2.0
// Notes what the kernel's own work costs, at a process guest's prices. A thread pays for its own before it goes on.
// The work of interrupts and of the kernel's threads keeps the core from all programs.
#include <asm/unistd.h>
#include <linux/elf.h>
#include <linux/mm.h>
#include <linux/pagemap.h>
#include <linux/sched/signal.h>

#include "board.h"

static u64 interrupts_end;
static u64 awake_at;

u64 simclock_interrupts_ns_left(void) { return interrupts_end - min(interrupts_end, time_travel_now()); }

void simclock_keep_core_awake(void) { awake_at = time_travel_now(); }

// A core that has only just become idle is not yet asleep.
static u64 ns_to_wake(u64 now) {
  const u64 idle_since = max(interrupts_end, awake_at);

  return simclock_is_charged(current) ? 0 : min(now - min(now, idle_since), simclock_prices.core_wake / PSEC_PER_NSEC);
}

// What Linux would drop unseen in a flood is taken in for nothing, or programs would never run again.
static void owe_for_interrupt(u64 ns) {
  static u64 flood, deaf_until;
  const u64 longest_flood = simclock_prices.longest_flood / PSEC_PER_NSEC;
  const u64 now = time_travel_now();
  const u64 begins = max(now, interrupts_end);

  if (now < deaf_until) {
    return;
  }
  flood -= min(flood, simclock_prices.flood_for_a_gap * (begins - interrupts_end));
  flood += ns;
  interrupts_end = begins + ns_to_wake(now) + ns;
  if (flood > longest_flood) {
    deaf_until = interrupts_end + longest_flood;
    flood = 0;
  }
}

void simclock_owe(u64 picoseconds) {
  if (picoseconds == 0) {
    return;
  }
  if (!in_task() || (current->flags & PF_KTHREAD)) {
    owe_for_interrupt(picoseconds / PSEC_PER_NSEC);
  } else if (simclock_is_charged(current)) {
    current->thread.arch.unpaid_kernel_time += picoseconds;
  }
}

// User-mode Linux's vDSO makes a system call for every clock. A real one reads these by itself.
static bool is_clock_read(const struct uml_pt_regs* call) {
  const clockid_t clock = UPT_SYSCALL_ARG1(call);

  return UPT_IP(call) - um_vdso_addr < PAGE_SIZE &&
         (UPT_SYSCALL_NR(call) != __NR_clock_gettime ||
          (clock >= 0 && clock <= CLOCK_BOOTTIME && clock != CLOCK_PROCESS_CPUTIME_ID &&
           clock != CLOCK_THREAD_CPUTIME_ID));
}

void simclock_owe_for_call(const struct uml_pt_regs* call) {
  static u64 known[__NR_syscalls + 1];
  const unsigned long number = min_t(unsigned long, UPT_SYSCALL_NR(call), __NR_syscalls);

  if (is_clock_read(call)) {
    simclock_owe(simclock_prices.clock_read);
    return;
  }
  if (known[number] == 0) {
    known[number] = simclock_ask(SIMCLOCK_CALL, number, NULL, 0)->reply.time;
  }
  simclock_owe(known[number]);
}

void simclock_owe_for_copies(void) {
  const u64 bytes = current->thread.arch.copied_bytes;
  const u64 warm = min(bytes, simclock_prices.warm_copy_bytes);

  current->thread.arch.copied_bytes = 0;
  simclock_owe(warm * simclock_prices.byte_copied + (bytes - warm) * simclock_prices.cold_byte_copied);
}

void simclock_owe_for_fork(const struct task_struct* child) {
  if (!simclock_is_charged(child)) {
    return;
  }
  simclock_owe(child->mm == current->mm
                   ? simclock_prices.thread
                   : simclock_prices.fork + get_mm_counter(child->mm, MM_ANONPAGES) * simclock_prices.page_forked);
}

static bool is_program(struct address_space* file) {
  struct folio* first = filemap_get_folio(file, 0);
  bool is = false;

  if (!IS_ERR(first)) {
    is = folio_test_uptodate(first) && memcmp(simclock_bytes_of(&first->page), ELFMAG, SELFMAG) == 0;
    folio_put(first);
  }
  return is;
}

// The price of `exec` stands for the pages of programs and libraries.
void simclock_owe_for_mapping_in(const struct vm_area_struct* area, unsigned long pages) {
  if ((area->vm_flags & VM_MAYSHARE) || !is_program(area->vm_file->f_mapping)) {
    simclock_owe(pages * simclock_prices.page_freed);
  }
}

void simclock_owe_for_switch(const struct task_struct* from, struct task_struct* to) {
  static pid_t last_process;

  if (simclock_is_charged(from)) {
    simclock_keep_core_awake();
  }
  if (simclock_is_charged(to)) {
    to->thread.arch.unpaid_kernel_time +=
        simclock_prices.context_switch + (to->tgid != last_process ? simclock_prices.cache_refill : 0);
    last_process = to->tgid;
  }
}

void simclock_owe_for_waking(const struct task_struct* task) {
  if (simclock_is_charged(task)) {
    simclock_owe(simclock_prices.wake_up);
  }
}

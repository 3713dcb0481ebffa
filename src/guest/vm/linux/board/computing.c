// SPDX-License-Identifier: GPL-2.0
// Runs programs through their translations, and charges for what those have counted. The rest of the kernel sees only
// the programs' own registers. Where a thread stops follows from its code alone, and never from the host or a grant.
#include <asm/processor-flags.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>
#include <linux/time-internal.h>

#include "board.h"

// How far a thread's stores may be ahead of the clock, and how late it may notice a signal.
#define TURN_NS 50000
#define PAGE_FAULT_NS 500
#define PICOSECONDS_IN_A_NANOSECOND 1000
#define WORK_PER_CYCLE 8
#define WORK_PER_TURN (TURN_NS * PICOSECONDS_IN_A_NANOSECOND * WORK_PER_CYCLE / simclock_cycle_ps)

static const int register_places[] = {HOST_AX, HOST_CX, HOST_DX, HOST_BX, HOST_SP, HOST_BP, HOST_SI, HOST_DI};

u64 simclock_cycle_ps;
static bool is_counting;

// Init is no part of the experiment. A debugger's single step has to be the program's own instruction.
static bool should_count(struct uml_pt_regs* registers) {
  return simclock_cycle_ps != 0 && !is_global_init(current) && !test_thread_flag(TIF_SINGLESTEP) &&
         !(UPT_EFLAGS(registers) & X86_EFLAGS_TF);
}

static bool is_translated_code(unsigned long address) {
  return address - SIMCLOCK_TRANSLATIONS_AT < sizeof(struct simclock_translations);
}

// Code that cannot be fetched is run in place, so that it faults as it should.
void simclock_enter_program(struct uml_pt_regs* registers) {
  struct simclock_variables* variables = &simclock_translations->variables;
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);
  const bool is_across_edge = address == thread->code_across_edge;
  const bool may_run =
      should_count(registers) && (!is_across_edge || simclock_translation_of(PAGE_ALIGN(address), false));
  const unsigned long translation = may_run ? simclock_translation_of(address, address == thread->stale_code) : 0;

  thread->stale_code = thread->code_across_edge = 0;
  is_counting = translation != 0;
  if (!is_counting) {
    return;
  }
  *variables = (struct simclock_variables){
      .work_left = WORK_PER_TURN, .page = address & PAGE_MASK, .may_cross_edge = is_across_edge};
  simclock_random(&variables->chance, sizeof(variables->chance));
  // A signal's handler may have run since it was paid for.
  if (address == thread->paid_string) {
    variables->is_string_paid = true;
    thread->paid_string = 0;
  }
  UPT_IP(registers) = translation;
}

static const struct simclock_site* site_of(unsigned long address) {
  const struct simclock_site* sites = simclock_translations->sites;
  u32 low = 0, high = simclock_translations->site_count;

  while (high - low > 1) {
    const u32 middle = (low + high) / 2;

    if (sites[middle].code <= address - SIMCLOCK_TRANSLATIONS_AT) {
      low = middle;
    } else {
      high = middle;
    }
  }
  return &sites[low];
}

static void recover_registers(struct uml_pt_regs* registers, const struct simclock_site* site) {
  const struct simclock_variables* variables = &simclock_translations->variables;

  for (size_t number = 0; number < ARRAY_SIZE(register_places); ++number) {
    if (site->kept & BIT(number)) {
      registers->gp[register_places[number]] = variables->kept[number];
    }
  }
  UPT_IP(registers) = site->kind == SIMCLOCK_SITE_MISS ? variables->target : variables->page + site->offset;
}

// Interrupts come at their own instants, and a task that they wake takes the CPU at once.
static void charge(s64 work) {
  const u64 parts_in_a_nanosecond = PICOSECONDS_IN_A_NANOSECOND * WORK_PER_CYCLE;
  struct arch_thread* thread = &current->thread.arch;
  u64 ns;

  thread->unpaid_time += max(work, 0LL) * simclock_cycle_ps;
  ns = thread->unpaid_time / parts_in_a_nanosecond;
  thread->unpaid_time %= parts_in_a_nanosecond;
  while (ns > 0 && !fatal_signal_pending(current)) {
    ns -= time_travel_compute(ns);
    if (need_resched()) {
      schedule();
    }
  }
}

void simclock_charge_page_fault(void) {
  if (simclock_cycle_ps != 0) {
    time_travel_ndelay(PAGE_FAULT_NS);
  }
}

int simclock_leave_program(struct uml_pt_regs* registers, int signal) {
  const struct simclock_variables* variables = &simclock_translations->variables;
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);
  const struct simclock_site* site;
  s64 work;

  if (!is_counting) {
    return signal;
  }
  work = WORK_PER_TURN - variables->work_left;
  // A far branch leaves the translations until the next stop.
  if (is_translated_code(address)) {
    site = site_of(address - 1);
    if (signal == SIGTRAP && site->kind >= SIMCLOCK_SITE_STOP) {
      signal = 0;
    } else {
      site = site_of(address);
    }
    recover_registers(registers, site);
    work -= site->unearned_work;
    if (signal == (SIGTRAP | 0x80) && UPT_CX(registers) == address) {
      UPT_CX(registers) = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_STALE) {
      thread->stale_code = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_EDGE) {
      thread->code_across_edge = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_STRING || variables->is_string_paid) {
      thread->paid_string = UPT_IP(registers);
    }
  }
  charge(work);
  return signal;
}

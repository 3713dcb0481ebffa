// SPDX-License-Identifier: GPL-2.0
// Runs programs through their translations, and reads what those have counted. The rest of the kernel sees only
// the programs' own registers. Where a thread stops follows from its code alone, and never from the host or a grant.
#include <asm/processor-flags.h>
#include <asm/sigcontext.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>

#include "board.h"

#define SYSTEM_CALL_STOP (SIGTRAP | 0x80)
#define CODE_SEGMENT_OF_64_BITS 0x33
#define CODE_SEGMENT_OF_32_BITS 0x23
#define SIGHTING_BYTES ((s64)sizeof(struct simclock_sighting))

static const int register_places[] = {HOST_AX, HOST_CX, HOST_DX, HOST_BX, HOST_SP, HOST_BP, HOST_SI, HOST_DI};

static bool is_counting, is_watching, is_stepping;
static s64 granted_work;
static unsigned long watchpoints_met;
static unsigned long stepped_telltale;  // Its address, while a single step goes through its translation.

bool simclock_is_single_stepped(const struct uml_pt_regs* registers) {
  return test_thread_flag(TIF_SINGLESTEP) || (UPT_EFLAGS(registers) & X86_EFLAGS_TF);
}

// A debugger's single step runs in place, unless the host's answer to it would show.
static bool should_count(struct uml_pt_regs* registers) {
  return simclock_is_counted(current) && UPT_CS(registers) == CODE_SEGMENT_OF_64_BITS &&
         (!simclock_is_single_stepped(registers) || simclock_is_telltale_at(UPT_IP(registers)));
}

static bool is_translated_code(unsigned long address) {
  return address - SIMCLOCK_TRANSLATIONS_AT < sizeof(struct simclock_translations);
}

// Between runs it holds the address of the last x87 instruction, which so follows forks, signals and debuggers.
static struct _fpstate_64* x87_state(struct uml_pt_regs* registers) { return (void*)registers->fp; }

// Code that cannot be fetched is run in place, so that it faults as it should.
void simclock_enter_program(struct uml_pt_regs* registers) {
  struct simclock_variables* variables = &simclock_translations->variables;
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);
  const bool is_across_edge = address == thread->code_across_edge;
  unsigned long translation = 0;

  // The translator knows only 64-bit code. In place it would be free, and the host would answer its `rdrand`.
  if ((u16)UPT_CS(registers) == CODE_SEGMENT_OF_32_BITS) {
    panic("%s has entered a 32-bit code segment, which simclock cannot run", current->comm);
  }
  thread->interventions_seen = simclock_interventions;
  is_watching = simclock_arm_watchpoints();
  watchpoints_met = 0;
  simclock_follow_breakpoints();
  is_stepping = address == thread->far_branch && !simclock_is_single_stepped(registers) && should_count(registers);
  if (is_stepping) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_TF | X86_EFLAGS_RF;  // Its translation has seen to any breakpoint.
  }
  if (!is_stepping && should_count(registers) &&
      (!is_across_edge || simclock_translation_of(PAGE_ALIGN(address), false, false))) {
    simclock_begin_pricing();
    translation = simclock_translation_of(address, address == thread->stale_code, thread->sightings_wanted != 0);
  }
  thread->stale_code = thread->code_across_edge = thread->far_branch = 0;
  is_counting = translation != 0;
  stepped_telltale = is_counting && simclock_is_single_stepped(registers) ? address : 0;
  if (!is_counting) {
    variables->x87_site = x87_state(registers)->rip;
    return;
  }
  granted_work = max(thread->budget, thread->least_budget);
  thread->least_budget = 0;
  *variables = (struct simclock_variables){.work_left = granted_work,
                                           .next_sighting = -thread->sightings_wanted * SIGHTING_BYTES,
                                           .page = address & PAGE_MASK,
                                           .may_cross_edge = is_across_edge,
                                           .x87_site = x87_state(registers)->rip};
  variables->passes_breakpoint = (UPT_EFLAGS(registers) & X86_EFLAGS_RF) && simclock_breakpoints_at(address);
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

static bool is_boundary(unsigned long address) {
  const struct simclock_site* site = site_of(address);

  return site->is_boundary && site->code == address - SIMCLOCK_TRANSLATIONS_AT;
}

// The host traps after each instruction of the translation, until that comes to the program's next.
static bool finish_telltale(unsigned long address) {
  const struct simclock_site* site = site_of(address);

  if (is_watching && site_of(address - 1)->kind != SIMCLOCK_SITE_CHECK) {
    watchpoints_met |= simclock_watchpoints_met();
  }
  if (!is_boundary(address) ||
      (site->kind != SIMCLOCK_SITE_MISS && simclock_translations->variables.page + site->offset == stepped_telltale)) {
    return true;
  }
  watchpoints_met |= SIMCLOCK_STEP_MET;
  return false;
}

// The trap comes straight after the access, and the rest of that instruction's translation is then run step by step.
int simclock_finish_instruction(struct uml_pt_regs* registers, int signal, int code) {
  const unsigned long address = UPT_IP(registers);
  const bool is_debug_trap = signal == SIGTRAP && (code == TRAP_HWBKPT || code == TRAP_TRACE);

  if (stepped_telltale) {
    watchpoints_met = is_debug_trap ? watchpoints_met : 0;
    return is_debug_trap && finish_telltale(address);
  }
  if (is_counting && watchpoints_met) {
    UPT_EFLAGS(registers) &= ~X86_EFLAGS_TF;
  }
  if (!is_watching || !is_debug_trap) {
    watchpoints_met = 0;
    return false;
  }
  watchpoints_met |= simclock_watchpoints_met();
  if (!is_counting || !watchpoints_met) {
    return false;
  }
  if (site_of(address - 1)->kind == SIMCLOCK_SITE_CHECK) {
    watchpoints_met = 0;
    return true;
  }
  if (is_boundary(address)) {
    return false;
  }
  UPT_EFLAGS(registers) |= X86_EFLAGS_TF;
  return true;
}

static int signal_for_watchpoints(int* code) {
  simclock_set_debug_status(watchpoints_met);
  *code = watchpoints_met & SIMCLOCK_STEP_MET ? TRAP_TRACE : TRAP_HWBKPT;
  return SIGTRAP;
}

// A CPU refuses the branch itself, and a backtrace has to show that.
static bool refuse_impossible_target(struct uml_pt_regs* registers) {
  enum { HIGHEST_ADDRESS_BIT = 47, PROTECTION_TRAP = 13 };
  const struct simclock_variables* variables = &simclock_translations->variables;

  if (sign_extend64(variables->target, HIGHEST_ADDRESS_BIT) == variables->target) {
    return false;
  }
  UPT_IP(registers) = variables->page + offset_in_page(variables->last_branch);
  UPT_SP(registers) -= variables->last_branch >> PAGE_SHIFT;
  UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
  current->thread.arch.faultinfo.trap_no = PROTECTION_TRAP;
  current->thread.arch.faultinfo.error_code = 0;
  force_sig(SIGSEGV);
  return true;
}

static void recover_registers(struct uml_pt_regs* registers, const struct simclock_site* site) {
  const struct simclock_variables* variables = &simclock_translations->variables;

  for (size_t number = 0; number < ARRAY_SIZE(register_places); ++number) {
    if (site->kept & BIT(number)) {
      registers->gp[register_places[number]] = variables->kept[number];
    }
  }
  UPT_CX(registers) += variables->string_rest;
  UPT_IP(registers) = site->kind == SIMCLOCK_SITE_MISS ? variables->target : variables->page + site->offset;
  if (variables->passes_breakpoint || site->kind == SIMCLOCK_SITE_BREAK) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
  }
}

int simclock_leave_program(struct uml_pt_regs* registers, int signal, int* code) {
  const struct simclock_variables* variables = &simclock_translations->variables;
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);
  const struct simclock_site* site;
  struct simclock_string string = variables->long_string;
  struct simclock_run run;

  // Also after a run in place, in which the host may have lost the address. CPUs differ in when they record the others.
  x87_state(registers)->rip = variables->x87_site;
  x87_state(registers)->rdp = x87_state(registers)->fop = 0;
  if (is_watching) {
    simclock_disarm_watchpoints();
  }
  if (is_stepping) {
    UPT_EFLAGS(registers) &= ~X86_EFLAGS_TF;
    return signal != SIGTRAP ? signal : watchpoints_met ? signal_for_watchpoints(code) : 0;
  }
  if (!is_counting) {
    if (is_watching) {
      simclock_take_debug_status();
    }
    return signal;
  }
  run = (struct simclock_run){.work = granted_work - variables->work_left + variables->string_credit,
                              .string_work = -variables->string_credit,
                              .sightings = variables->next_sighting / SIGHTING_BYTES + thread->sightings_wanted,
                              .ends_in_call = signal == SYSTEM_CALL_STOP,
                              .is_budget_spent = variables->work_left < 0};
  if (string.bytes != 0) {
    string.is_backwards = (UPT_EFLAGS(registers) & X86_EFLAGS_DF) != 0;
    run.long_string = &string;
  }
  if (is_translated_code(address)) {
    site = site_of(address - 1);
    if (signal == SIGTRAP && !watchpoints_met && site->kind >= SIMCLOCK_SITE_STOP) {
      signal = 0;
    } else {
      site = site_of(address);
    }
    if (site->kind == SIMCLOCK_SITE_SEARCH) {
      run.string_work += (u32)(variables->string_length - UPT_CX(registers)) * (s64)SIMCLOCK_WORK_PER_COMPARISON;
    }
    recover_registers(registers, site);
    run.work -= site->unearned_work;
    // A block that did not fit one budget has to fit the next.
    thread->least_budget = signal == 0 ? site->unearned_work : 0;
    if (run.ends_in_call && UPT_CX(registers) == address) {
      UPT_CX(registers) = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_STALE) {
      thread->stale_code = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_EDGE) {
      thread->code_across_edge = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_FAR) {
      thread->far_branch = UPT_IP(registers);
    }
    if (site->kind == SIMCLOCK_SITE_BREAK) {
      watchpoints_met = simclock_breakpoints_at(UPT_IP(registers));
    }
    if (site->kind == SIMCLOCK_SITE_MISS && refuse_impossible_target(registers)) {
      signal = 0;
    } else if (watchpoints_met) {
      signal = signal_for_watchpoints(code);
    }
    if (site->kind == SIMCLOCK_SITE_STRING || variables->is_string_paid) {
      thread->paid_string = UPT_IP(registers);
    }
  }
  run.place = UPT_IP(registers);
  simclock_charge_run(&run);
  return signal;
}

// SPDX-License-Identifier: GPL-2.0
// Runs programs through their translations, and reads what those have counted. The rest of the kernel sees only
// the programs' own registers. Where a thread stops follows from its code alone, and never from the host or a grant.
#include <asm/processor-flags.h>
#include <asm/sigcontext.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>

#include <kern_util.h>
#include <registers.h>

#include "board.h"

#define CODE_SEGMENT_OF_32_BITS 0x23
#define SIGHTING_BYTES ((s64)sizeof(struct simclock_sighting))
#define LARGEST_BUDGET (1LL << (SIMCLOCK_ADDRESS_BITS - 1))
#define HIGHEST_ADDRESS_BIT 47

enum { PROTECTION_TRAP = 13, PAGE_FAULT_TRAP = 14 };
enum { BY_A_STORE = 2, BY_A_PROGRAM = 4, BY_A_FETCH = 16 };  // In the code of a page fault.

static const int register_places[] = {HOST_AX, HOST_CX, HOST_DX, HOST_BX,  HOST_SP,  HOST_BP,     HOST_SI,
                                      HOST_DI, HOST_R8, HOST_R9, HOST_R10, HOST_R11, HOST_GS_BASE};

// These hold for one run.
static struct {
  bool is_translated;
  bool has_run;  // False if it stands at an instruction that it cannot fetch, which may be at any address.
  bool is_watching;
  bool steps_far_branch;
  bool has_lent_trap_flag;  // For a debugger's single step.
  s64 granted_work;
  unsigned long watchpoints_met;
  unsigned long stepped_telltale;  // Its address, while a single step goes through its translation.
} run __simclock_host;

bool simclock_is_single_stepped(const struct uml_pt_regs* registers) {
  return test_thread_flag(TIF_SINGLESTEP) || (UPT_EFLAGS(registers) & X86_EFLAGS_TF);
}

// A debugger's single step runs in place, unless the host's answer to it would show.
static bool should_translate(struct uml_pt_regs* registers) {
  return !simclock_is_single_stepped(registers) || simclock_is_telltale_at(UPT_IP(registers));
}

static bool is_translated_code(unsigned long address) {
  return address - SIMCLOCK_TRANSLATIONS_AT < sizeof(struct simclock_translations);
}

static bool is_canonical(unsigned long address) { return sign_extend64(address, HIGHEST_ADDRESS_BIT) == address; }

// Between runs it holds the address of the last x87 instruction, which so follows forks, signals and debuggers.
static struct _fpstate_64* x87_state(struct uml_pt_regs* registers) { return (void*)registers->fp; }

static void begin_counting(struct uml_pt_regs* registers) {
  struct simclock_variables* variables = simclock_variables;
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);

  if (simclock_is_counted(current)) {
    simclock_begin_pricing();
  }
  run.granted_work = simclock_is_counted(current) ? clamp_t(s64, thread->budget, thread->least_budget, LARGEST_BUDGET)
                                                  : LARGEST_BUDGET;
  run.stepped_telltale = simclock_is_single_stepped(registers) ? address : 0;
  thread->least_budget = 0;
  *variables = (struct simclock_variables){.work_left = run.granted_work,
                                           .next_sighting = -thread->sightings_wanted * SIGHTING_BYTES};
  variables->passes_breakpoint = (UPT_EFLAGS(registers) & X86_EFLAGS_RF) && simclock_breakpoints_at(address);
  simclock_random(&variables->chance, sizeof(variables->chance));
  // A signal's handler may have run since it was paid for.
  if (address == thread->paid_string) {
    variables->is_string_paid = true;
    thread->paid_string = 0;
  }
}

// A debugger or a signal's frame can ask for what the CPU would refuse. It is put right, so that a handler can run.
static bool mend_impossible_state(struct uml_pt_regs* registers) {
  unsigned long unused[MAX_REG_NR];

  // The translator knows only 64-bit code. In place it would be free, and the host would answer its `rdrand`.
  if ((u16)UPT_CS(registers) == CODE_SEGMENT_OF_32_BITS) {
    panic("%s has entered a 32-bit code segment, which simclock cannot run", current->comm);
  }
  if ((u16)UPT_CS(registers) == SIMCLOCK_CODE_SEGMENT && simclock_is_vector_state_valid(registers->fp)) {
    return false;
  }
  UPT_CS(registers) = SIMCLOCK_CODE_SEGMENT;
  get_safe_registers(unused, registers->fp);
  return true;
}

static void begin_run(struct uml_pt_regs* registers) {
  struct arch_thread* thread = &current->thread.arch;

  thread->interventions_seen = simclock_interventions;
  run =
      (typeof(run)){.is_watching = simclock_arm_watchpoints(),
                    .steps_far_branch = thread->far_branch != 0 && UPT_IP(registers) == thread->far_branch &&
                                        !simclock_is_single_stepped(registers),
                    .has_lent_trap_flag = test_thread_flag(TIF_SINGLESTEP) && !(UPT_EFLAGS(registers) & X86_EFLAGS_TF)};
  thread->far_branch = 0;
  simclock_follow_breakpoints();
  simclock_forget_outdated_code();
  run.is_translated = !run.steps_far_branch && should_translate(registers);
  if (run.is_translated) {
    begin_counting(registers);
  }
  if (run.steps_far_branch) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_RF;  // Its translation has seen to any breakpoint.
  }
  if (run.steps_far_branch || run.has_lent_trap_flag) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_TF;
  }
  simclock_variables->x87_site = x87_state(registers)->rip;
}

static struct simclock_stop page_fault(struct uml_pt_regs* registers, unsigned long address, int cause) {
  struct simclock_stop stop = {.signal = SIGSEGV, .fault = {.trap_no = PROTECTION_TRAP}};

  if (is_canonical(address)) {
    stop.fault = (struct faultinfo){BY_A_PROGRAM | cause, address, PAGE_FAULT_TRAP};
    simclock_restore_mapping(&stop.fault);
  }
  UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
  return stop;
}

// Nothing near these is probed, so a thread may not run at all with one that leads to the host's memory. 0 if none
// does.
static unsigned long wild_base_of(const struct uml_pt_regs* registers) {
  static const int places[] = {HOST_SP, HOST_FS_BASE, HOST_GS_BASE};

  for (size_t index = 0; index < ARRAY_SIZE(places); ++index) {
    const unsigned long base = registers->gp[places[index]];

    if (base >= TASK_SIZE && (simclock_is_near_the_hosts(base) || !(places[index] == HOST_SP || is_canonical(base)))) {
      return base;
    }
  }
  return 0;
}

static void enter_translation(struct uml_pt_regs* registers, unsigned long translation) {
  struct simclock_variables* variables = simclock_variables;

  variables->page = UPT_IP(registers) & PAGE_MASK;
  variables->fs_base = registers->gp[HOST_FS_BASE];
  for (int number = SIMCLOCK_SCRATCH_REGISTER; number <= SIMCLOCK_GS_REGISTER; ++number) {
    variables->kept[number] = registers->gp[register_places[number]];
  }
  UPT_R11(registers) = variables->work_left;
  registers->gp[HOST_GS_BASE] = SIMCLOCK_PROBES_AT;
  UPT_IP(registers) = translation;
}

// From the program's own address to where the CPU is to go on. An instruction that reaches into a page that may not
// be run stays in place, so that it faults as it should.
static bool find_code(struct uml_pt_regs* registers, bool is_stale) {
  const unsigned long address = UPT_IP(registers);
  const unsigned long translation =
      run.is_translated ? simclock_translation_of(address, is_stale, current->thread.arch.sightings_wanted != 0) : 0;

  if (translation) {
    enter_translation(registers, translation);
  }
  return translation || simclock_runnable_page_at(address);
}

static bool leads_to_target(const struct simclock_site* site) { return site->kind >= SIMCLOCK_SITE_MISS; }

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

  if (run.is_watching && site_of(address - 1)->kind != SIMCLOCK_SITE_CHECK) {
    run.watchpoints_met |= simclock_watchpoints_met();
  }
  if (!is_boundary(address) ||
      (!leads_to_target(site) && simclock_variables->page + site->offset == run.stepped_telltale)) {
    return true;
  }
  run.watchpoints_met |= SIMCLOCK_STEP_MET;
  return false;
}

static bool is_debug_trap(const struct simclock_stop* stop) {
  return stop->signal == SIGTRAP && (stop->code == TRAP_HWBKPT || stop->code == TRAP_TRACE);
}

// True if a watchpoint has stopped a translation between the program's instructions, and it has to go on.
// The trap comes straight after the access, and the rest of that instruction's translation is then run step by step.
static bool finish_instruction(struct uml_pt_regs* registers, const struct simclock_stop* stop) {
  const unsigned long address = UPT_IP(registers);

  if (run.stepped_telltale) {
    run.watchpoints_met = is_debug_trap(stop) ? run.watchpoints_met : 0;
    return is_debug_trap(stop) && finish_telltale(address);
  }
  if (run.is_translated && run.watchpoints_met) {
    UPT_EFLAGS(registers) &= ~X86_EFLAGS_TF;
  }
  if (!run.is_watching || !is_debug_trap(stop)) {
    run.watchpoints_met = 0;
    return false;
  }
  run.watchpoints_met |= simclock_watchpoints_met();
  if (!is_translated_code(address) || !run.watchpoints_met) {
    return false;
  }
  if (site_of(address - 1)->kind == SIMCLOCK_SITE_CHECK) {
    run.watchpoints_met = 0;
    return true;
  }
  if (is_boundary(address)) {
    return false;
  }
  UPT_EFLAGS(registers) |= X86_EFLAGS_TF;
  return true;
}

// With the trap flag set, a translation gets only part of the way to its jump into the kernel.
static void see_through_step(struct uml_pt_regs* registers, struct simclock_stop* stop) {
  const unsigned long address = UPT_IP(registers);
  const struct simclock_site* site = is_debug_trap(stop) && is_translated_code(address) ? site_of(address) : NULL;

  if (site && site->kind >= SIMCLOCK_SITE_STOP &&
      site->code + SIMCLOCK_NOTE_BYTES == address - SIMCLOCK_TRANSLATIONS_AT) {
    *stop = (struct simclock_stop){.site = site};
  }
}

static void recover_registers(struct uml_pt_regs* registers, const struct simclock_site* site) {
  struct simclock_variables* variables = simclock_variables;

  if (site->kept & BIT(SIMCLOCK_COUNT_REGISTER)) {
    variables->work_left = UPT_R11(registers);
  }
  for (size_t number = 0; number < ARRAY_SIZE(register_places); ++number) {
    if (site->kept & BIT(number)) {
      registers->gp[register_places[number]] = variables->kept[number];
    }
  }
  UPT_CX(registers) += variables->string_rest;
  UPT_IP(registers) = leads_to_target(site) ? variables->target : variables->page + site->offset;
}

// Gives a probe's fault its meaning. True if the address is none of the host's, so that the CPU can judge it.
static bool passes_probe(struct uml_pt_regs* registers, struct simclock_stop* stop) {
  const struct simclock_site* site;
  unsigned long address;

  if (!SEGV_IS_FIXABLE(&stop->fault) || FAULT_ADDRESS(stop->fault) - SIMCLOCK_PROBES_AT > U32_MAX ||
      !is_translated_code(UPT_IP(registers))) {
    return false;
  }
  site = site_of(UPT_IP(registers));
  address = rol64(UPT_R10(registers), SIMCLOCK_PROBE_SHIFT) + site->displacement;
  UPT_EFLAGS(registers) &= ~X86_EFLAGS_RF;
  if (site->kind == SIMCLOCK_SITE_BUDGET_PROBE) {
    *stop = (struct simclock_stop){.site = site};
    return false;
  }
  if (site->kind != SIMCLOCK_SITE_LOAD_PROBE && site->kind != SIMCLOCK_SITE_STORE_PROBE) {
    return false;
  }
  if (simclock_is_near_the_hosts(address)) {
    *stop = page_fault(registers, address, site->kind == SIMCLOCK_SITE_STORE_PROBE ? BY_A_STORE : 0);
    return false;
  }
  UPT_IP(registers) += SIMCLOCK_PROBE_BYTES;
  return true;
}

static bool only_lacks_code(const struct simclock_site* site) {
  return site && (site->kind == SIMCLOCK_SITE_STALE || site->kind == SIMCLOCK_SITE_EDGE ||
                  (site->kind == SIMCLOCK_SITE_MISS && is_canonical(simclock_variables->target)));
}

// Goes on through all the stops that only the host has a reason for, of which the guest may learn nothing.
static struct simclock_stop run_until_own_stop(struct uml_pt_regs* registers) {
  const unsigned long wild_base = wild_base_of(registers);
  bool is_stale = false;

  if (wild_base) {
    return page_fault(registers, wild_base, BY_A_STORE);
  }
  while ((run.has_run = find_code(registers, is_stale))) {
    struct simclock_stop stop;

    do {
      stop = simclock_run(registers);
      see_through_step(registers, &stop);
    } while ((stop.signal == SIGSEGV && (simclock_restore_mapping(&stop.fault) || passes_probe(registers, &stop))) ||
             finish_instruction(registers, &stop));
    if (!only_lacks_code(stop.site)) {
      return stop;
    }
    recover_registers(registers, stop.site);
    is_stale = stop.site->kind == SIMCLOCK_SITE_STALE;
    if (stop.site->kind == SIMCLOCK_SITE_EDGE) {
      simclock_variables->may_cross_edge = simclock_runnable_page_at(UPT_IP(registers) + PAGE_SIZE) != NULL;
      is_stale = !simclock_variables->may_cross_edge;  // What is there now may end in its own page.
    }
  }
  return page_fault(registers, UPT_IP(registers), BY_A_FETCH);
}

static void stop_for_watchpoints(struct simclock_stop* stop) {
  simclock_set_debug_status(run.watchpoints_met);
  stop->signal = SIGTRAP;
  stop->code = run.watchpoints_met & SIMCLOCK_STEP_MET ? TRAP_TRACE : TRAP_HWBKPT;
}

// A CPU refuses the branch itself, and a backtrace has to show that.
static void refuse_impossible_target(struct uml_pt_regs* registers) {
  const struct simclock_variables* variables = simclock_variables;

  UPT_IP(registers) = variables->page + offset_in_page(variables->last_branch);
  UPT_SP(registers) -= variables->last_branch >> PAGE_SHIFT;
  UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
  current->thread.arch.faultinfo.trap_no = PROTECTION_TRAP;
  current->thread.arch.faultinfo.error_code = 0;
  force_sig(SIGSEGV);
}

// Gives the thread its own registers back, and corrects what it has done by the part of a block that it has not.
static void leave_translation(struct uml_pt_regs* registers, struct simclock_stop* stop, struct simclock_run* done) {
  struct arch_thread* thread = &current->thread.arch;
  const unsigned long address = UPT_IP(registers);
  const struct simclock_site* site = stop->site ?: site_of(address);

  if (site->kind == SIMCLOCK_SITE_SEARCH) {
    done->string_work +=
        (u32)(simclock_variables->string_length - UPT_CX(registers)) * (s64)SIMCLOCK_WORK_PER_COMPARISON;
  }
  recover_registers(registers, site);
  if (stop->site && site->kind == SIMCLOCK_SITE_CALL) {
    stop->signal = SIMCLOCK_CALL_STOP;
    UPT_CX(registers) = UPT_IP(registers);
    UPT_R11(registers) = UPT_EFLAGS(registers);
    return;
  }
  done->work -= site->unearned_work;
  // A block that did not fit one budget has to fit the next.
  thread->least_budget = stop->site ? site->unearned_work : 0;
  if (stop->site && site->kind == SIMCLOCK_SITE_REFUSAL) {
    *stop = (struct simclock_stop){.signal = SIGSEGV, .fault = {.trap_no = PROTECTION_TRAP}};
  }
  if (site->kind == SIMCLOCK_SITE_FAR) {
    thread->far_branch = UPT_IP(registers);
  }
  if (site->kind == SIMCLOCK_SITE_BREAK) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
    run.watchpoints_met = simclock_breakpoints_at(UPT_IP(registers));
  }
  if (site->kind == SIMCLOCK_SITE_MISS && !is_canonical(simclock_variables->target)) {
    refuse_impossible_target(registers);
    stop->signal = 0;
  } else if (run.watchpoints_met) {
    stop_for_watchpoints(stop);
  }
  if (site->kind == SIMCLOCK_SITE_STRING) {
    thread->paid_string = UPT_IP(registers);
  }
}

static void end_counting(struct uml_pt_regs* registers, struct simclock_stop* stop) {
  const struct simclock_variables* variables = simclock_variables;
  struct arch_thread* thread = &current->thread.arch;
  struct simclock_string string = variables->long_string;
  struct simclock_run done = {.work = run.granted_work + variables->string_credit,
                              .string_work = -variables->string_credit,
                              .sightings = variables->next_sighting / SIGHTING_BYTES + thread->sightings_wanted};

  if (string.bytes != 0) {
    string.is_backwards = (UPT_EFLAGS(registers) & X86_EFLAGS_DF) != 0;
    done.long_string = &string;
  }
  if (run.has_run && is_translated_code(UPT_IP(registers))) {
    leave_translation(registers, stop, &done);
  }
  if (variables->passes_breakpoint) {
    UPT_EFLAGS(registers) |= X86_EFLAGS_RF;
  }
  if (variables->is_string_paid) {
    thread->paid_string = UPT_IP(registers);
  }
  done.work -= variables->work_left;
  done.is_budget_spent = variables->work_left < 0;
  done.ends_in_call = stop->signal == SIMCLOCK_CALL_STOP;
  done.place = UPT_IP(registers);
  if (simclock_is_counted(current)) {
    simclock_charge_run(&done);
  }
}

struct simclock_stop simclock_compute(struct uml_pt_regs* registers) {
  struct simclock_stop stop;

  if (mend_impossible_state(registers)) {
    force_sig(SIGSEGV);
    return (struct simclock_stop){};
  }
  begin_run(registers);
  stop = run_until_own_stop(registers);
  // Also after a run in place, in which the host may have lost the address. CPUs differ in when they record the others.
  x87_state(registers)->rip = simclock_variables->x87_site;
  x87_state(registers)->rdp = x87_state(registers)->fop = 0;
  if (run.steps_far_branch || run.has_lent_trap_flag) {
    UPT_EFLAGS(registers) &= ~X86_EFLAGS_TF;
  }
  if (run.is_translated) {
    end_counting(registers, &stop);
  } else if (run.steps_far_branch && stop.signal == SIGTRAP) {
    stop.signal = 0;
    if (run.watchpoints_met) {
      stop_for_watchpoints(&stop);
    }
  } else if (run.is_watching && is_debug_trap(&stop)) {
    simclock_take_debug_status();
  }
  return stop;
}

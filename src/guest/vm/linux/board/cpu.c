// SPDX-License-Identifier: GPL-2.0
// What programs can learn from the CPU: what calls cost, the time stamp counter, its model, and random numbers.
#include <asm/processor-flags.h>
#include <asm/sigcontext.h>
#include <asm/unistd.h>
#include <linux/jiffies.h>
#include <linux/mm_types.h>
#include <linux/ptrace.h>
#include <linux/sched/signal.h>
#include <linux/siphash.h>
#include <linux/time-internal.h>
#include <linux/uaccess.h>

#include <shared/init.h>
#include <shared/skas/skas.h>

#include "board.h"

#define FLAT_CALL_NS 500
#define TIME_STAMP_NS 25
#define LONG_LOOP_TURNS 100000
#define VSYSCALL_PAGE 0xffffffffff600000
#define VSYSCALL_SPACING 1024

u64 simclock_system_calls;
static siphash_key_t seed;

static int __init parse_seed(char* text, int* add_to_command_line) {
  *add_to_command_line = 0;
  seed.key[0] = simple_strtoull(text, NULL, 10);
  return 0;
}
__uml_setup("seed=", parse_seed, "seed=<number>\n    Fixes the kernel's random numbers.\n\n");

void simclock_random(void* to, size_t size) {
  static u64 drawn;

  for (size_t done = 0; done < size; done += sizeof(u64)) {
    const u64 word = siphash_1u64(drawn++, &seed);
    memcpy(to + done, &word, min(sizeof(word), size - done));
  }
}

// A thread runs ahead to its call and then pays for the way there, so an event or a pause may have come in between.
bool simclock_begin_system_call(void) {
  bool has_missed_one;

  ++simclock_system_calls;
  if (simclock_is_charged(current)) {
    simclock_owe_for_call(&current->thread.regs.regs);
  } else {
    // Interrupts come meanwhile, as on a real CPU. Half a microsecond can decide which packet a queue drops.
    for (const u64 end = time_travel_now() + FLAT_CALL_NS; time_travel_now() < end;) {
      time_travel_compute(end - time_travel_now(), false);
    }
  }
  simclock_settle();
  has_missed_one = current->thread.arch.interventions_seen != simclock_interventions;
  current->thread.arch.interventions_seen = simclock_interventions;
  return !fatal_signal_pending(current) && !(has_missed_one && task_sigpending(current));
}

// The kernel may loop until another task has run, such as one that was killed for its memory. Only a tick lets it.
void simclock_charge_long_loop(void) {
  static u64 instant, turns;

  if (instant != time_travel_now()) {
    instant = time_travel_now();
    turns = 0;
  }
  if (++turns == LONG_LOOP_TURNS) {
    time_travel_ndelay(TICK_NSEC);
  }
}

void simclock_spin(void) { time_travel_compute(TICK_NSEC, false); }

bool simclock_emulate_vsyscall(struct uml_pt_regs* registers) {
  static const int calls[] = {__NR_gettimeofday, __NR_time, __NR_getcpu};
  const unsigned long index = (UPT_IP(registers) - VSYSCALL_PAGE) / VSYSCALL_SPACING;
  unsigned long caller;

  if (index >= ARRAY_SIZE(calls) || UPT_IP(registers) % VSYSCALL_SPACING != 0 ||
      copy_from_user(&caller, (void __user*)UPT_SP(registers), sizeof(caller))) {
    return false;
  }
  UPT_IP(registers) = caller;
  UPT_SP(registers) += sizeof(caller);
  PT_SYSCALL_NR(registers->gp) = calls[index];
  // There is no instruction to go back over.
  do {
    handle_syscall(registers);
  } while (UPT_AX(registers) == -ERESTARTNOINTR && !fatal_signal_pending(current));
  if (UPT_AX(registers) == -EFAULT) {
    force_sig(SIGSEGV);
  }
  return true;
}

static void read_time_stamp(struct uml_pt_regs* registers) {
  time_travel_ndelay(TIME_STAMP_NS);
  UPT_AX(registers) = lower_32_bits(time_travel_now());
  UPT_DX(registers) = upper_32_bits(time_travel_now());
}

static void read_model(struct uml_pt_regs* registers) {
  u32 values[] = {UPT_AX(registers), 0, UPT_CX(registers), 0};

  memcpy(values, simclock_ask(SIMCLOCK_CPUID, time_travel_now(), values, sizeof(values))->payload, sizeof(values));
  UPT_AX(registers) = values[0];
  UPT_BX(registers) = values[1];
  UPT_CX(registers) = values[2];
  UPT_DX(registers) = values[3];
}

static bool is_ignored_prefix(u8 byte) {
  return (byte & 0xf0) == 0x40 || (byte != 0 && strchr("\x26\x2e\x36\x3e\x64\x65\x66\x67\xf2\xf3", byte));
}

static bool step_over(struct uml_pt_regs* registers, const char* instruction) {
  const size_t size = strlen(instruction);
  u8 code[4];

  for (size_t prefixes = 0; prefixes + size <= SIMCLOCK_LONGEST_INSTRUCTION; ++prefixes) {
    if (copy_from_user(code, (void __user*)UPT_IP(registers) + prefixes, size)) {
      return false;
    }
    if (memcmp(code, instruction, size) == 0) {
      UPT_IP(registers) += prefixes + size;
      UPT_EFLAGS(registers) &= ~X86_EFLAGS_RF;  // Or a breakpoint on the next would be passed.
      return true;
    }
    if (!is_ignored_prefix(code[0])) {
      return false;
    }
  }
  return false;
}

// Run by the CPU, it would leave the translations. Programs have only the one flat 64-bit mode.
static bool return_from_interrupt(struct uml_pt_regs* registers) {
  struct {
    u64 rip, cs, flags, rsp, ss;
  } frame;

  if ((UPT_EFLAGS(registers) & X86_EFLAGS_NT) ||
      copy_from_user(&frame, (void __user*)UPT_SP(registers), sizeof(frame)) || (u16)frame.cs != UPT_CS(registers) ||
      (u16)frame.ss != UPT_SS(registers) || !step_over(registers, "\x48\xcf")) {
    return false;
  }
  UPT_IP(registers) = frame.rip;
  UPT_EFLAGS(registers) = frame.flags;  // Those that a program may not change are put right as it goes on.
  UPT_SP(registers) = frame.rsp;
  return true;
}

bool simclock_emulate_instruction(struct uml_pt_regs* registers) {
  if (step_over(registers, "\x0f\x31")) {  // rdtsc
    read_time_stamp(registers);
  } else if (step_over(registers, "\x0f\x01\xf9")) {  // rdtscp
    read_time_stamp(registers);
    UPT_CX(registers) = 0;
  } else if (step_over(registers, "\x0f\xa2")) {  // cpuid
    read_model(registers);
  } else {
    return return_from_interrupt(registers);
  }
  if (simclock_is_single_stepped(registers)) {
    simclock_set_debug_status(SIMCLOCK_STEP_MET);
    simclock_raise_trap(registers, SIGTRAP, TRAP_TRACE);
  }
  return true;
}

// Of the opcodes after 0x0f that can raise either exception, those with an MMX register.
static bool uses_mmx(u8 opcode, u8 modrm, bool is_scalar) {
  const bool converts = opcode == 0x2c || opcode == 0x2d || (opcode == 0x2a && modrm >= 0xc0);

  return (converts && !is_scalar) || opcode == 0x38 || (opcode == 0x3a && modrm == 0x0f) ||
         (opcode >= 0x60 && opcode <= 0x7f && opcode != 0x7c && opcode != 0x7d) ||
         (opcode >= 0xc4 && opcode != 0xd0 && opcode != 0xe6);
}

static bool waits_for_x87(struct uml_pt_regs* registers) {
  enum { FWAIT = 0x9b, FIRST_ESCAPE = 0xd8, LAST_ESCAPE = 0xdf, SECOND_MAP = 0x0f, REPNE = 0xf2, REP = 0xf3 };
  u8 code[SIMCLOCK_LONGEST_INSTRUCTION + 3] = {};
  const u8* next = code;
  bool is_scalar = false;

  for (size_t size = 0; size < SIMCLOCK_LONGEST_INSTRUCTION; ++size) {
    if (copy_from_user(&code[size], (void __user*)UPT_IP(registers) + size, 1)) {
      break;
    }
  }
  for (; is_ignored_prefix(*next); ++next) {
    is_scalar |= *next == REPNE || *next == REP;
  }
  return *next == FWAIT || (*next >= FIRST_ESCAPE && *next <= LAST_ESCAPE) ||
         (*next == SECOND_MAP && uses_mmx(next[1], next[2], is_scalar));
}

// SSE leaves a flag that is not masked, but that may be an old one. An x87 exception that is pending comes first.
static bool is_simd_exception(struct uml_pt_regs* registers) {
  enum { FLAGS = 0x3f, MASKS_SHIFT = 7 };
  const struct _fpstate* state = &((struct _xstate*)registers->fp)->fpstate;
  const bool x87_is_pending = state->swd & ~state->cwd & FLAGS;

  return (state->mxcsr & ~(state->mxcsr >> MASKS_SHIFT) & FLAGS) && !(x87_is_pending && waits_for_x87(registers));
}

// The host gives only the signal and its code.
static int trap_number_of(struct uml_pt_regs* registers, int signal, int code) {
  enum { DIVISION = 0, DEBUG = 1, BREAKPOINT = 3, OPCODE = 6, STACK_SEGMENT = 12, X87 = 16, ALIGNMENT = 17, SIMD = 19 };

  switch (signal) {
    case SIGFPE:
      return code == FPE_INTDIV ? DIVISION : is_simd_exception(registers) ? SIMD : X87;
    case SIGTRAP:
      return code == SI_KERNEL ? BREAKPOINT : DEBUG;
    case SIGBUS:
      return code == SI_KERNEL ? STACK_SEGMENT : ALIGNMENT;
    default:
      return OPCODE;
  }
}

void simclock_raise_trap(struct uml_pt_regs* registers, int signal, int code) {
  current->thread.arch.faultinfo.trap_no = trap_number_of(registers, signal, code);
  current->thread.arch.faultinfo.error_code = 0;
  if (code == SI_KERNEL) {
    force_sig(signal);
  } else {
    force_sig_fault(signal, code, signal == SIGBUS ? NULL : (void __user*)UPT_IP(registers));
  }
}

// SPDX-License-Identifier: GPL-2.0
// What programs can learn from the CPU: what calls cost, the time stamp counter, its model, and random numbers.
#include <asm/prctl.h>
#include <asm/unistd.h>
#include <linux/prctl.h>
#include <linux/ptrace.h>
#include <linux/siphash.h>
#include <linux/time-internal.h>
#include <linux/uaccess.h>

#include <shared/init.h>

#include "board.h"

#define SYSTEM_CALL_NS 500
#define TIME_STAMP_NS 25

long syscall(long number, ...);  // The host's C library.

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

void simclock_charge_system_call(void) {
  ++simclock_system_calls;
  time_travel_ndelay(SYSTEM_CALL_NS);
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

static bool step_over(struct uml_pt_regs* registers, const char* instruction) {
  const size_t size = strlen(instruction);
  char code[4];

  if (copy_from_user(code, (void __user*)UPT_IP(registers), size) || memcmp(code, instruction, size)) {
    return false;
  }
  UPT_IP(registers) += size;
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
    return false;
  }
  return true;
}

// Programs inherit the traps. The kernel has them too, since a switch between unlike settings is slow on the host.
static int __init trap_instructions(void) {
  u32 leaf = 0xd, state_size, subleaf = 0;

  asm("cpuid" : "+a"(leaf), "=b"(state_size), "+c"(subleaf) : : "edx");
  if (state_size > FP_SIZE * sizeof(long)) {
    panic("this host's CPU has %u bytes of register state, more than User-mode Linux can save", state_size);
  }
  if (syscall(__NR_prctl, PR_SET_TSC, PR_TSC_SIGSEGV, 0, 0, 0) != 0) {
    panic("this host cannot trap rdtsc");
  }
  syscall(__NR_arch_prctl, ARCH_SET_CPUID, 0);  // Not every host can.
  return 0;
}
early_initcall(trap_instructions);

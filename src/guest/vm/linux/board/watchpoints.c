// SPDX-License-Identifier: GPL-2.0
// A debugger's hardware watchpoints are the host's own. Threads share a host process, which has those of the last to
// run. A translation has no address of the program's, so it stops at a hardware breakpoint by itself.
#include <linux/errno.h>
#include <linux/mm_types.h>
#include <linux/ptrace.h>
#include <linux/sched.h>

#include "board.h"

enum { ADDRESSES = SIMCLOCK_DEBUG_ADDRESSES, STATUS = 6, CONTROL = 7, ENABLING_BITS = 0xff };
enum { EXECUTION = 0, PORT = 2 };

static bool is_enabled(const unsigned long* registers, int number) { return (registers[CONTROL] >> (2 * number)) & 3; }

static unsigned long condition_of(const unsigned long* registers, int number) {
  return registers[CONTROL] >> (16 + 4 * number);
}

// Linux's rules on x86, so that the host refuses nothing for the guest's reasons.
static bool are_valid(const unsigned long* registers) {
  static const unsigned long sizes[] = {1, 2, 8, 4};

  for (int number = 0; number < ADDRESSES; ++number) {
    const unsigned long condition = condition_of(registers, number);
    const unsigned long access = condition & 3, size = sizes[(condition >> 2) & 3];
    const bool is_impossible = access == PORT || (access == EXECUTION && size != 1) || registers[number] % size != 0;

    if (registers[number] >= TASK_SIZE || (is_enabled(registers, number) && is_impossible)) {
      return false;
    }
  }
  return true;
}

int simclock_set_debug_register(struct task_struct* task, int number, unsigned long value) {
  unsigned long* registers = task->thread.arch.debugregs;

  swap(registers[number], value);
  if (!are_valid(registers)) {
    registers[number] = value;
    return -EINVAL;
  }
  return 0;
}

bool simclock_arm_watchpoints(void) {
  static unsigned long on_host[CONTROL + 1] __simclock_private;
  const unsigned long* registers = current->thread.arch.debugregs;
  unsigned long wanted[CONTROL + 1] = {};

  if (!((registers[CONTROL] | on_host[CONTROL]) & ENABLING_BITS)) {
    return false;
  }
  for (int number = 0; number < ADDRESSES; ++number) {
    if (is_enabled(registers, number)) {
      wanted[number] = registers[number];
      wanted[CONTROL] |= registers[CONTROL] & (3UL << (2 * number) | 0xfUL << (16 + 4 * number));
    }
  }
  if (memcmp(on_host, wanted, sizeof(wanted)) != 0) {
    memcpy(on_host, wanted, sizeof(wanted));
    simclock_set_host_debug_registers(wanted);
  }
  return wanted[CONTROL] != 0;
}

unsigned long simclock_watchpoints_met(void) { return simclock_host_debug_status() & (BIT(ADDRESSES) - 1); }

void simclock_take_debug_status(void) { current->thread.arch.debugregs[STATUS] = simclock_host_debug_status(); }

void simclock_set_debug_status(unsigned long met) {
  const unsigned long always_set = 0xffff0ff0;

  current->thread.arch.debugregs[STATUS] = always_set | met;
}

// 0 if it is none. No code can be there.
static unsigned long breakpoint(int number) {
  const unsigned long* registers = current->thread.arch.debugregs;

  return is_enabled(registers, number) && (condition_of(registers, number) & 3) == EXECUTION ? registers[number] : 0;
}

unsigned long simclock_breakpoints_at(unsigned long address) {
  unsigned long found = 0;

  for (int number = 0; number < ADDRESSES; ++number) {
    found |= breakpoint(number) == address ? BIT(number) : 0;
  }
  return found;
}

void simclock_follow_breakpoints(void) {
  unsigned long* followed = current->mm->context.breakpoints;

  for (int number = 0; number < ADDRESSES; ++number) {
    if (followed[number] != breakpoint(number)) {
      simclock_forget_code(current->mm, followed[number], 1);
      followed[number] = breakpoint(number);
      simclock_forget_code(current->mm, followed[number], 1);
    }
  }
}

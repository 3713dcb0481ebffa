// SPDX-License-Identifier: GPL-2.0
// A debugger's hardware watchpoints are the host's own. Threads share a host process, so it has them only for a run.
// A translation has no address of the program's, so it stops at a hardware breakpoint by itself.
#include <asm/unistd.h>
#include <linux/errno.h>
#include <linux/mm_types.h>
#include <linux/ptrace.h>
#include <linux/sched.h>

#include <asm/user.h>

#include "board.h"

enum { ADDRESSES = SIMCLOCK_DEBUG_ADDRESSES, STATUS = 6, CONTROL = 7, ENABLING_BITS = 0xff };
enum { EXECUTION = 0, PORT = 2 };

static unsigned long place_of(int number) { return offsetof(struct user, u_debugreg[number]); }

static void set_on_host(int number, unsigned long value) {
  simclock_check_tracing(syscall(__NR_ptrace, PTRACE_POKEUSR, current->mm->context.id.pid, place_of(number), value));
}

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
  const unsigned long* registers = current->thread.arch.debugregs;
  unsigned long control = registers[CONTROL];

  if (!(registers[CONTROL] & ENABLING_BITS)) {
    return false;
  }
  for (int number = 0; number < ADDRESSES; ++number) {
    set_on_host(number, registers[number]);
    // The host checks the conditions of those that are off too, since it has been given their addresses.
    if (!is_enabled(registers, number)) {
      control &= ~(0xfUL << (16 + 4 * number));
    }
  }
  set_on_host(STATUS, registers[STATUS]);
  set_on_host(CONTROL, control);
  return true;
}

void simclock_disarm_watchpoints(void) {
  enum { ALL_ON_ONE_BYTE = 0x55 };

  // The host keeps the sizes of those that are off, and would refuse a next address that does not suit them.
  set_on_host(CONTROL, ALL_ON_ONE_BYTE);
  set_on_host(CONTROL, 0);
}

static unsigned long status_on_host(void) {
  unsigned long status;

  simclock_check_tracing(syscall(__NR_ptrace, PTRACE_PEEKUSR, current->mm->context.id.pid, place_of(STATUS), &status));
  return status;
}

unsigned long simclock_watchpoints_met(void) { return status_on_host() & (BIT(ADDRESSES) - 1); }

void simclock_take_debug_status(void) { current->thread.arch.debugregs[STATUS] = status_on_host(); }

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

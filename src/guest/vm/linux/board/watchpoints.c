// SPDX-License-Identifier: GPL-2.0
// A debugger's hardware watchpoints are the host's own. Threads share a host process, so it has them only for a run.
#include <asm/unistd.h>
#include <linux/errno.h>
#include <linux/mm_types.h>
#include <linux/ptrace.h>
#include <linux/sched.h>

#include <asm/user.h>

#include "board.h"

enum { ADDRESSES = 4, STATUS = 6, CONTROL = 7, ENABLING_BITS = 0xff };

static unsigned long place_of(int number) { return offsetof(struct user, u_debugreg[number]); }

static void set_on_host(int number, unsigned long value) {
  simclock_check_tracing(syscall(__NR_ptrace, PTRACE_POKEUSR, current->mm->context.id.pid, place_of(number), value));
}

static bool is_enabled(const unsigned long* registers, int number) { return (registers[CONTROL] >> (2 * number)) & 3; }

// Linux's rules on x86, so that the host refuses nothing for the guest's reasons.
static bool are_valid(const unsigned long* registers) {
  enum { EXECUTION = 0, PORT = 2 };
  static const unsigned long sizes[] = {1, 2, 8, 4};

  for (int number = 0; number < ADDRESSES; ++number) {
    const unsigned long condition = registers[CONTROL] >> (16 + 4 * number);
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

  simclock_check_tracing(syscall(__NR_ptrace, PTRACE_PEEKUSR, current->mm->context.id.pid, place_of(STATUS),
                                 &current->thread.arch.debugregs[STATUS]));
  // The host keeps the sizes of those that are off, and would refuse a next address that does not suit them.
  set_on_host(CONTROL, ALL_ON_ONE_BYTE);
  set_on_host(CONTROL, 0);
}

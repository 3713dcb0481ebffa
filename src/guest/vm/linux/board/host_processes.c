// SPDX-License-Identifier: GPL-2.0
// Each address space has a host process, and the kernel is mapped in all of them, as on a real machine. It runs in
// the one whose program ran last, so a system call needs nothing of the host. The others sleep.
// The first process runs no program. It makes the others, sets their debug registers, and ends when any of them does.
#include <linux/prctl.h>
#include <linux/ptrace.h>
#include <linux/sched.h>
#include <linux/signal.h>
#include <linux/sizes.h>
#include <longjmp.h>
#include <uapi/linux/futex.h>
#include <uapi/linux/wait.h>

#include <asm/user.h>

#include "board.h"

enum { KEEPER = 0, ADDRESSES = SIMCLOCK_DEBUG_ADDRESSES, STATUS = 6, CONTROL = 7 };

enum errand { START_PROCESS, SET_DEBUG_REGISTERS, READ_DEBUG_STATUS };

static struct {
  u32 turns[SIMCLOCK_MAX_HOST_PROCESSES];   // A process sleeps while its own is 0.
  u64 spaces[SIMCLOCK_MAX_HOST_PROCESSES];  // Whose mappings each is to have, by serial number. 0 if it is free.
  u32 last;                                 // The highest number that a process has.
  u32 last_taken;                           // From an address space that still lived.
  jmp_buf kernel;                           // Where it goes on in the next process.
  enum errand errand;                       // The keeper's next.
  u32 subject;
  unsigned long debug_registers[8];
} all __simclock_host;

static struct {
  u32 number;
  u32 next;   // To be woken as it falls asleep.
  u64 space;  // Whose mappings it does have.
  jmp_buf sleeper;
  u8 sleepers_stack[SZ_16K] __aligned(16);
} own __simclock_private;

static void wake(u32 number) {
  smp_store_release(&all.turns[number], 1);
  host_call(futex, (long)&all.turns[number], FUTEX_WAKE, 1);
}

static void sleep_until_woken(void) {
  while (smp_load_acquire(&all.turns[own.number]) == 0) {
    host_call(futex, (long)&all.turns[own.number], FUTEX_WAIT, 0);
  }
  all.turns[own.number] = 0;
}

static void __noreturn take_turns(int keeper) {
  host_call(prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (host_call(getppid) != keeper) {
    simclock_exit();
  }
  simclock_catch_calls();
  while (true) {
    if (setjmp(own.sleeper) == 0) {
      longjmp(all.kernel, 1);
    }
    wake(own.next);
    sleep_until_woken();
  }
}

static void start_process(u32 number) {
  const int keeper = host_call(getpid);

  if (host_must(host_call(fork), "start a process for a VM's program (see ulimit -u)") == 0) {
    own.number = number;
    simclock_link->pids[number] = host_call(getpid);
    take_turns(keeper);
  }
}

static void trace(int request, long address, long data) {
  const long result = host_call(ptrace, request, simclock_link->pids[all.subject], address, data);

  if (result == -ESRCH) {
    simclock_host_interfered();
  }
  host_must(result, "give a debugger in a VM its watchpoints, which needs ptrace");
}

static long place_of(int debug_register) { return offsetof(struct user, u_debugreg[debug_register]); }

static void set_debug_registers(void) {
  enum { ALL_ON_ONE_BYTE = 0x55 };

  // The host keeps the sizes of those that are off, and would refuse a next address that does not suit them.
  trace(PTRACE_POKEUSR, place_of(CONTROL), ALL_ON_ONE_BYTE);
  for (int number = 0; number < ADDRESSES; ++number) {
    trace(PTRACE_POKEUSR, place_of(number), all.debug_registers[number]);
  }
  trace(PTRACE_POKEUSR, place_of(CONTROL), all.debug_registers[CONTROL]);
}

// Only a tracer can reach them, but they stay in force once it has let go.
static void reach_debug_registers(void) {
  int status = 0;

  trace(PTRACE_SEIZE, 0, 0);
  trace(PTRACE_INTERRUPT, 0, 0);
  while (host_call(wait4, simclock_link->pids[all.subject], (long)&status, __WALL) == -EINTR) {
  }
  if (all.errand == SET_DEBUG_REGISTERS) {
    set_debug_registers();
  } else {
    trace(PTRACE_PEEKUSR, place_of(STATUS), (long)&all.debug_registers[STATUS]);
  }
  trace(PTRACE_DETACH, 0, status >> 16 == PTRACE_EVENT_STOP ? 0 : status >> 8);  // It gets any signal that it had.
  wake(all.subject);
}

static void __noreturn keep_processes(void) {
  simclock_unmap_host_stack();
  simclock_set_host_handler(SIGCHLD, simclock_exit, SA_NOCLDSTOP);
  while (true) {
    if (all.errand == START_PROCESS) {
      start_process(all.subject);
    } else {
      reach_debug_registers();
    }
    sleep_until_woken();
  }
}

// Two processes may not be on one stack, so this one moves to its own before it wakes the next.
static noinline void move_to(u32 number) {
  if (number > all.last) {
    all.errand = START_PROCESS;
    all.subject = all.last = number;
    number = KEEPER;
  }
  if (own.number == KEEPER) {
    own.sleeper->JB_IP = (unsigned long)keep_processes;
    own.sleeper->JB_SP = (unsigned long)own.sleepers_stack + sizeof(own.sleepers_stack) - sizeof(void*);
  }
  own.next = number;
  if (setjmp(all.kernel) == 0) {
    longjmp(own.sleeper, 1);
  }
}

// 0 if there is none.
static u32 process_with(u64 space) {
  if (own.number != KEEPER && all.spaces[own.number] == space) {
    return own.number;
  }
  for (u32 number = 1; number <= all.last; ++number) {
    if (all.spaces[number] == space) {
      return number;
    }
  }
  return 0;
}

static u32 another_process(void) {
  enum { MOST = SIMCLOCK_MAX_HOST_PROCESSES - 1 };

  return process_with(0) ?: all.last < MOST ? all.last + 1 : (all.last_taken = all.last_taken % MOST + 1);
}

void simclock_enter_space(const struct mm_struct* memory) {
  const u64 space = memory->context.serial;
  u32 number;

  if (own.space == space) {
    return;
  }
  number = process_with(space) ?: another_process();
  all.spaces[number] = space;
  if (number != own.number) {
    move_to(number);
    simclock_catch_up_kernel_mappings();
  }
  if (own.space != space) {
    own.space = space;
    simclock_drop_program_mappings();
    simclock_empty_directory();
  }
}

void simclock_give_up_space(const struct mm_struct* memory) { all.spaces[process_with(memory->context.serial)] = 0; }

static void send_keeper_on(enum errand errand) {
  all.errand = errand;
  all.subject = own.number;
  wake(KEEPER);
  sleep_until_woken();
}

void simclock_set_host_debug_registers(const unsigned long* registers) {
  memcpy(all.debug_registers, registers, sizeof(all.debug_registers));
  send_keeper_on(SET_DEBUG_REGISTERS);
}

unsigned long simclock_host_debug_status(void) {
  send_keeper_on(READ_DEBUG_STATUS);
  return all.debug_registers[STATUS];
}

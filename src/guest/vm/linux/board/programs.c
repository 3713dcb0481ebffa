// SPDX-License-Identifier: GPL-2.0
// The life of a program's thread: it runs until it stops, and the kernel does what that calls for.
#include <linux/ptrace.h>
#include <linux/sched/signal.h>
#include <os.h>

#include <asm/tlbflush.h>
#include <kern_util.h>
#include <skas.h>

#include "board.h"

static void serve(struct uml_pt_regs* registers, const struct simclock_stop* stop) {
  switch (stop->signal) {
    case 0:
      return;
    case SIMCLOCK_CALL_STOP:
      registers->gp[HOST_ORIG_AX] = UPT_AX(registers);
      return handle_syscall(registers);
    case SIGSEGV:
      if (!simclock_emulate_vsyscall(registers)) {
        registers->faultinfo = stop->fault;
        segv_handler(SIGSEGV, NULL, registers);
      }
      return;
    default:
      return simclock_raise_trap(registers, stop->signal, stop->code);
  }
}

void userspace(struct uml_pt_regs* registers, unsigned long* unused) {
  while (true) {
    struct simclock_stop stop;

    interrupt_end();
    simclock_enter_space(current->mm);
    um_tlb_sync(current->mm);
    registers->is_user = 1;
    registers->gp[HOST_ORIG_AX] = UPT_SYSCALL_NR(registers) = -1;
    stop = simclock_compute(registers);
    serve(registers, &stop);
  }
}

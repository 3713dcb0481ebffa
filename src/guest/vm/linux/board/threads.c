// SPDX-License-Identifier: GPL-2.0
// The kernel's threads, which are all one thread to the host.
#include <as-layout.h>
#include <linux/thread_info.h>
#include <longjmp.h>

#include "board.h"

void new_thread(void* stack, jmp_buf* context, void (*body)(void)) {
  (*context)->JB_IP = (unsigned long)body;
  (*context)->JB_SP = (unsigned long)stack + THREAD_SIZE - sizeof(void*);
}

void switch_threads(jmp_buf* from, jmp_buf* to) {
  if (UML_SETJMP(from) == 0) {
    UML_LONGJMP(to, 1);
  }
}

int start_idle_thread(void* stack, jmp_buf* context) {
  new_thread(stack, context, uml_finishsetup);
  UML_LONGJMP(context, 1);
  unreachable();
}

void initial_thread_cb_skas(void (*work)(void*), void* argument) { work(argument); }

// The worker has been told by then.
void halt_skas(void) { simclock_exit(); }
void reboot_skas(void) { simclock_exit(); }

int is_skas_winch(int pid, int descriptor, void* unused) { return false; }

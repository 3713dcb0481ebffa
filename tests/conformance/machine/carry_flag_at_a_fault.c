// A fault between `inc` and the reader of its flags shows the carry flag from before, which `inc` leaves alone.

#include <ucontext.h>

#include "check.h"

static volatile long carries, word;

static void on_fault(int number, siginfo_t* info, void* context) {
  (void)number, (void)info;
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  carries += registers[REG_EFL] & 1;
  registers[REG_RDI] = (greg_t)&word;
}

int main(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
  for (int round = 0; round < 50; ++round) {
    long pointer = 0, sum = 0;
    __asm__ volatile("stc; jmp 2f; 1: inc %1; mov (%0), %%rax; setz %%al; add %%rax, %1; jmp 3f; 2: jmp 1b; 3:"
                     : "+D"(pointer), "+r"(sum)
                     :
                     : "rax", "cc", "memory");
  }
  CHECK_EQ(carries, 50);
  return 0;
}

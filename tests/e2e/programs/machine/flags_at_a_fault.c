#include "translation_shows.h"

static void on_fault(int number, siginfo_t* info, void* context) {
  dprintf(1, "%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_EFL] & 1);
  _exit(0);
}
int main(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
  asm volatile("stc; jmp 1f; 1: mov 0, %%eax; cmp %%eax, %%eax" : : : "eax", "cc");
}

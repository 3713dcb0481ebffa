#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
short unmasked = 0x37b;
static void tell(int number, siginfo_t* info, void* context) {
  printf("%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_TRAPNO]), exit(0);
}
int main(void) {
  sigaction(SIGFPE, &(struct sigaction){.sa_sigaction = tell, .sa_flags = SA_SIGINFO}, 0);
  asm("fldcw unmasked(%rip); fld1; fldz; fdivrp; fwait");
}

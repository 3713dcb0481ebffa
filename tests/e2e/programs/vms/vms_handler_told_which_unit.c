#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
short unmasked = 0x37b;
int flagged = 0x1f01, masked = 0x1f81;
static void tell(int number, siginfo_t* info, void* context) {
  printf("%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_TRAPNO]), exit(0);
}
int main(void) {
  sigaction(SIGFPE, &(struct sigaction){.sa_sigaction = tell, .sa_flags = SA_SIGINFO}, 0);
  asm("pxor %xmm0, %xmm0; pxor %xmm1, %xmm1; ldmxcsr flagged; fldcw unmasked; fld1; fldz; fdivrp; LAST");
}

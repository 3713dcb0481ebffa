#include "translation_shows.h"

extern char head[];
static void on_alarm(int number, siginfo_t* info, void* context) {
  static int seen;
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  const int carry = registers[REG_EFL] & 1;
  if (registers[REG_RIP] == (long)head && (!carry || ++seen == 5)) {
    dprintf(1, "%d", carry);
    _exit(0);
  }
}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
  asm volatile("stc; jmp head; head: add $1, %%rax; stc; jmp head" : : : "rax", "cc");
}

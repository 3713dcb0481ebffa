// A timer's signal reaches a loop that is made only of library stubs, or only of returns of any kind.
// guest-options: --cpu modelled

#include <sys/time.h>

#include "check.h"

__asm__(
    ".data\n"
    "to_ping: .quad ping\n"
    "to_pong: .quad pong\n"
    ".text\n"
    "ping: jmp *to_pong(%rip)\n"
    "pong: jmp *to_ping(%rip)\n"
    "return_to_self: lea return_to_self(%rip), %rax; push %rax; ret\n"
    "return_after_call: call 1f\n"
    "1: sub $8, %rsp; lea 1b(%rip), %rax; mov %rax, (%rsp); ret\n"
    // The frame leaves the stack pointer at itself.
    "interrupt_return: lea -40(%rsp), %rdx; mov %ss, %eax; push %rax; push %rdx; pushfq; mov %cs, %eax; push %rax\n"
    "lea 1f(%rip), %rax; push %rax; 1: iretq\n");
void ping(void);
void return_to_self(void);
void return_after_call(void);
void interrupt_return(void);

static void check_is_stopped(void (*loop)(void)) {
  const pid_t child = fork();
  if (child == 0) {
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 500}}, NULL);
    loop();
  }
  CHECK_EQ(wait_for(child), 128 + SIGALRM);
}

int main(void) {
  check_is_stopped(ping);
  check_is_stopped(return_to_self);
  check_is_stopped(return_after_call);
  check_is_stopped(interrupt_return);
  return 0;
}

// Prints what a program sees of instructions that translations cannot run as the CPU does. Each follows a sleep.

#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <ucontext.h>
#include <unistd.h>

static sigjmp_buf after_fault;
unsigned environment[7];

static void on_fault(int signal, siginfo_t* info, void* context) {
  const mcontext_t* state = &((ucontext_t*)context)->uc_mcontext;
  const unsigned long* registers = (const unsigned long*)state;
  enum { kRsp = 15, kRip = 16, kError = 19 };
  printf("signal %d, code %d, at %lx, stack %lx, error %lx\n", signal, info->si_code, registers[kRip], registers[kRsp],
         registers[kError]);
  siglongjmp(after_fault, 1);
}

#define TRY(code)                                                                     \
  if (sigsetjmp(after_fault, 1) == 0) {                                               \
    usleep(3000);                                                                     \
    __asm__ volatile("movabs $0x4141414141414141, %%rax; " code ::: "rax", "memory"); \
    printf("ran, %x\n", environment[3]);                                              \
  }

int main(void) {
  const struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGILL, &action, NULL);
  TRY("jmp *%%rax")
  TRY("call *%%rax")
  TRY("push %%rax; ret")
  TRY("fld1; fnstenv environment; fninit")
  TRY("pushq $0x33; push $1f; lretq; 1:")
  TRY("int $4")
  return 0;
}

// Returns from a stack that cannot be written to, far calls, and a wild target for a call that has run often.
// link-options: -no-pie

#include <setjmp.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "check.h"

void return_by(uintptr_t*stack), first_return(void), second_return(void), call_far(void);
void call(uintptr_t target), the_call(void);
__asm__(
    ".text; return_by: mov %rsp, %rax; mov %rdi, %rsp; ret; first_return: ret $8;"
    "second_return: sub %rsp, %rdi; mov %rax, %rsp; cmp $-24, %rdi; jne 9f; ret;"
    "call: push %rdi; the_call: call *%rdi; pop %rdi; ret;"
    "call_far: lcall *1f(%rip); ljmp *3f(%rip); 9: ud2; 1: .long 2f, 0x33; 2: lretl; 3: .long 4f, 0x33; 4: ret");

static sigjmp_buf back;

static void on_fault(int number, siginfo_t* info, void* context) {
  CHECK_EQ(info->si_code, SI_KERNEL);
  CHECK_EQ(((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP], the_call);
  siglongjmp(back, number);
}

static void nothing(void) {}

int main(void) {
  static _Alignas(4096) uintptr_t stack[512] = {(uintptr_t)first_return, (uintptr_t)second_return};
  CHECK_EQ(mprotect(stack, sizeof stack, PROT_READ), 0);
  for (int round = 0; round < 300; ++round) {
    return_by(stack);
    call_far();
  }
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
  for (volatile int round = 0; round < 30; ++round) {
    for (volatile int each = 0; each < 100000; ++each) {
      call((uintptr_t)nothing);
    }
    if (sigsetjmp(back, 1) == 0) {
      call(0x4141414141414141);
    }
  }
  return 0;
}

#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
static sigjmp_buf back;
static void tell(int number, siginfo_t* info, void* context) {
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  const char* address = !info->si_addr ? "none" : (greg_t)info->si_addr == registers[REG_RIP] ? "rip" : "other";
  printf("%d %d %lld %s,", number, info->si_code, registers[REG_TRAPNO], address);
  siglongjmp(back, 1);
}
#define TRY(code) \
  if (sigsetjmp(back, 1) == 0) asm volatile(code ::: "rax", "rcx", "rdx");
int main(void) {
  for (int number = SIGILL; number <= SIGSEGV; ++number) {
    sigaction(number, &(struct sigaction){.sa_sigaction = tell, .sa_flags = SA_SIGINFO}, NULL);
  }
  TRY("ud2") TRY("xor %%ecx, %%ecx; div %%ecx") TRY("int3") TRY("movabs 0xdeadbeefdeadbeef, %%rax")
}

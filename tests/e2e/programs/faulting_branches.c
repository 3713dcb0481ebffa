// Faults in each kind of instruction for which a translation borrows registers. Prints those whose handler saw the
// program's own rip, rax, rcx and rsp. Then counts single steps.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <ucontext.h>

__attribute__((aligned(4096), used)) char forbidden[4096];
static sigjmp_buf back;
static greg_t seen[NGREG];
static greg_t place, stack;
static volatile int steps;

static void on_fault(int number, siginfo_t* info, void* context) {
  (void)number;
  (void)info;
  for (int index = 0; index < NGREG; ++index) {
    seen[index] = ((ucontext_t*)context)->uc_mcontext.gregs[index];
  }
  siglongjmp(back, 1);
}

static void on_step(int number) { steps += number == SIGTRAP; }

#define TRY(name, before, instruction)                                                                         \
  if (sigsetjmp(back, 1) == 0) {                                                                               \
    asm volatile(before                                                                                        \
                 "; lea 1f(%%rip), %%rax; mov %%rax, %0; mov %%rsp, %1; mov $11, %%eax;"                       \
                 "mov $22, %%ecx; mov $33, %%edi; 1: " instruction                                             \
                 : "=m"(place), "=m"(stack)                                                                    \
                 :                                                                                             \
                 : "rax", "rcx", "rdx", "rdi", "memory");                                                      \
  } else if (seen[REG_RIP] == place && seen[REG_RSP] == stack && seen[REG_RAX] == 11 && seen[REG_RCX] == 22 && \
             seen[REG_RDI] == 33) {                                                                            \
    puts(name);                                                                                                \
  }
#define BAD_STACK "lea forbidden+64(%%rip), %%rsp; lea main(%%rip), %%rdx"
#define IMPOSSIBLE "movabs $0x4141414141414141, %%rdx"

int main(void) {
  static char spare[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = spare, .ss_size = sizeof spare}, NULL);
  const struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGILL, &action, NULL);
  sigaction(SIGFPE, &action, NULL);
  mprotect(forbidden, sizeof forbidden, PROT_NONE);

  TRY("load", "nop", "add forbidden(%%rip), %%eax");
  TRY("jump", "nop", "jmp *forbidden(%%rip)");
  TRY("pointer", "nop", "call *(%%rax)");
  TRY("call", BAD_STACK, "call main");
  TRY("indirect call", BAD_STACK, "call *%%rdx");
  TRY("return", BAD_STACK, "ret");
  TRY("impossible jump", IMPOSSIBLE, "jmp *%%rdx");
  TRY("impossible call", IMPOSSIBLE, "call *%%rdx");
  TRY("impossible return", IMPOSSIBLE "; push %%rdx", "ret $24");
  TRY("string", "nop", "rep stosb");
  TRY("search", "nop", "repne scasb");
  TRY("division", "mov $99, %%edx", "div %%ecx");
  TRY("no instruction", "nop", ".byte 0x06");

  signal(SIGTRAP, on_step);
  asm volatile("pushf; pushf; orw $0x100, (%%rsp); popf; nop; nop; nop; popf" ::: "memory");
  printf("%d steps\n", steps);
}

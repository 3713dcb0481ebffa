// Branches and operands that compilers seldom make do the same wherever the code is really run, faults included.
#include <sys/mman.h>
#include <ucontext.h>

#include "check.h"

enum { kPage = 4096, kCarry = 1, kOverflow = 0x800 };

static uint64_t guarded[kPage / 8] __attribute__((aligned(kPage), used));
static __thread void* target_in_tls __attribute__((used));
static greg_t at_fault[NGREG];

// The assembly steps over the red zone before it pushes.
#define BELOW_RED_ZONE(code) "lea -128(%%rsp), %%rsp;" code ";lea 128(%%rsp), %%rsp"

static void count_with_rcx(void) {
  uint64_t rounds = 0;
  uint64_t left = 300;
  asm("jrcxz 2f; 1: inc %0; loop 1b; jrcxz 3f; 2: ud2; 3:" : "+r"(rounds), "+c"(left) : : "cc");
  CHECK_EQ(rounds, 300);
}

static void branch_with_flags_and_registers_in_use(void) {
  uint64_t flags = kCarry | kOverflow;
  uint64_t rax = 1;
  uint64_t rcx = 2;
  asm volatile(
      BELOW_RED_ZONE("push %0; popf;"
                     "push %%rax; call 1f; jmp 2f; 1: ret $8;"
                     "2: lea 3f(%%rip), %%r9; mov %%r9, %%fs:target_in_tls@tpoff; jmp *%%fs:target_in_tls@tpoff;"
                     "3: lea 4f(%%rip), %%r9; push %%r9; call *(%%rsp); pop %%r9; jmp 5f; 4: rep ret;"
                     "5: .byte 0x66, 0x66, 0x48; call 4b; addr32 call 4b;"
                     "lea 6f(%%rip), %%r9; notrack jmp *%%r9; 6: pushf; pop %0")
      : "+d"(flags), "+a"(rax), "+c"(rcx)
      :
      : "r9", "cc", "memory");
  CHECK(rax == 1 && rcx == 2 && (flags & 0x8d5) == (kCarry | kOverflow));
}

static void on_fault(int signal, siginfo_t* info, void* context) {
  CHECK(signal == SIGSEGV && info->si_addr == guarded);
  memcpy(at_fault, ((ucontext_t*)context)->uc_mcontext.gregs, sizeof at_fault);
  CHECK_EQ(mprotect(guarded, kPage, PROT_READ | PROT_WRITE), 0);
}

#define CHECK_FAULT_IN(instruction)                                                                                    \
  do {                                                                                                                 \
    greg_t address, rax = 1, rsi = 2, rdi = 3;                                                                         \
    CHECK_EQ(mprotect(guarded, kPage, PROT_NONE), 0);                                                                  \
    asm volatile("lea 1f(%%rip), %0; 1: " instruction "; 2:"                                                           \
                 : "=&d"(address), "+a"(rax), "+S"(rsi), "+D"(rdi)                                                     \
                 :                                                                                                     \
                 : "cc", "memory");                                                                                    \
    CHECK(at_fault[REG_RIP] == address && at_fault[REG_RAX] == 1 && at_fault[REG_RSI] == 2 && at_fault[REG_RDI] == 3); \
  } while (0)

static void fault_on_far_operands(void) {
  CHECK_EQ(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL), 0);
  CHECK_FAULT_IN("add %%rax, guarded(%%rip)");
  CHECK_FAULT_IN("add %%rsi, guarded(%%rip)");
  CHECK_FAULT_IN("mov guarded(%%rip), %%rdi");
  CHECK_FAULT_IN("shlx %%rdi, guarded(%%rip), %%rsi");
  CHECK_FAULT_IN("addq $4, guarded(%%rip)");
  CHECK_EQ(guarded[0], 7);
}

int main(void) {
  count_with_rcx();
  branch_with_flags_and_registers_in_use();
  fault_on_far_operands();
}

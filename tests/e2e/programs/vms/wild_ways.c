// Reaches for each address that it is given in each way that an instruction can, and prints the ways that did not
// fault at that address.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static sigjmp_buf back;
static uint64_t faulted_at;

static void on_fault(int number, siginfo_t* info, void* context) {
  faulted_at = (uint64_t)info->si_addr;
  siglongjmp(back, 1);
}

// The address is in rdi. A new stack pointer may fault at itself, a little before its use would.
#define TRY(code)                                                                                               \
  faulted_at = 0;                                                                                               \
  if (sigsetjmp(back, 1) == 0) {                                                                                \
    uint64_t changed = address;                                                                                 \
    asm volatile(code : "+D"(changed) : : "rax", "rcx", "rsi", "r10", "r11", "xmm0", "xmm1", "xmm2", "memory"); \
  }                                                                                                             \
  if (faulted_at != address && faulted_at != address - 8) {                                                     \
    printf("%#lx: %s\n", address, code);                                                                        \
  }

static void reach(volatile uint64_t address) {
  TRY("mov (%%rdi), %%rax");
  TRY("mov %%rax, (%%rdi)");
  TRY("sub $24, %%rdi; lock incq 24(%%rdi)");
  TRY("sub $0x7000000, %%rdi; mov 0x7000000(%%rdi), %%rax");
  TRY("shr $3, %%rdi; mov (,%%rdi,8), %%rax");
  TRY("sub %%rsp, %%rdi; mov (%%rsp,%%rdi), %%rax");
  TRY("mov %%rdi, %%r10; mov (%%r10), %%r10");
  TRY("mov %%rdi, %%r11; mov $0, %%r10; add %%r11, (%%r10,%%r11)");
  TRY("mov %%rsp, %%rax; mov (%%rax), %%rcx; mov %%rdi, %%rax; mov (%%rax), %%rcx");
  TRY("vmovdqu (%%rdi), %%xmm0");
  TRY("vpcmpeqd %%xmm1, %%xmm1, %%xmm1; vpmaskmovd %%xmm0, %%xmm1, (%%rdi)");
  TRY("sub %%rsp, %%rdi; shl $3, %%rdi; bts %%rdi, (%%rsp)");
  TRY("mov %%rsp, %%r10; sub %%rsp, %%rdi; sar $3, %%rdi; vpxor %%xmm0, %%xmm0, %%xmm0; vpinsrq $1, %%rdi, %%xmm0, "
      "%%xmm0;"
      "vpcmpeqd %%xmm1, %%xmm1, %%xmm1; vpgatherqq %%xmm1, (%%r10,%%xmm0,8), %%xmm2");
  TRY("mov $9, %%ecx; rep stosb");
  TRY("xor %%ecx, %%ecx; vpxor %%xmm1, %%xmm1, %%xmm1; vpmaskmovd (%%rdi), %%xmm1, %%xmm0; mov (%%rdi), %%rax");
  TRY("mov %%rdi, %%rsi; lea -512(%%rsp), %%rdi; movsq");
  TRY("fxsave (%%rdi)");
  TRY("jmp *(%%rdi)");
  TRY("jmp *%%rdi");
  TRY("rdfsbase %%rax; sub %%rax, %%rdi; mov %%fs:(%%rdi), %%rax");
  TRY("mov %%rdi, %%rsp; push %%rax");
}

// Not even a handler can run with such a base.
static void reach_by_base(uint64_t address, int is_fs) {
  int status = 0;
  if (fork() == 0) {
    signal(SIGSEGV, SIG_DFL);
    if (is_fs) {
      asm volatile("rdfsbase %%rcx; wrfsbase %0; mov %%fs:0, %%rax; wrfsbase %%rcx" : : "r"(address) : "rax", "rcx");
    } else {
      asm volatile("wrgsbase %0; mov %%gs:0, %%rax" : : "r"(address) : "rax");
    }
    _exit(0);
  }
  if (wait(&status) < 0 || WTERMSIG(status) != SIGSEGV) {
    printf("%#lx: as a base\n", address);
  }
}

int main(int count, char** words) {
  static char stack[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
  for (int each = 1; each < count; ++each) {
    const uint64_t address = strtoull(words[each], NULL, 0);
    reach(address);
    reach_by_base(address, 0);
    reach_by_base(address, 1);
  }
  printf("done");
}

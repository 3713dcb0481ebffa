// Uses the registers that translations keep for themselves, and prints what it and its handler see in them.
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <ucontext.h>

__attribute__((used)) uint64_t table[4] = {5, 7, 11, 13};

static void on_fault(int number, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  uint64_t base;
  asm volatile("rdgsbase %0" : "=r"(base));
  printf("signal %d at %p: r10 %lld r11 %lld carry %lld gs %ld\n", number, number == SIGSEGV ? info->si_addr : 0,
         registers[REG_R10], registers[REG_R11], registers[REG_EFL] & 1, base - (uint64_t)table);
  registers[REG_RIP] = registers[REG_RSI];
}

#define SHOW(code)                                                                         \
  {                                                                                        \
    register uint64_t ten asm("r10") = 10, eleven asm("r11") = 11;                         \
    asm volatile("sub $128, %%rsp; lea 9f(%%rip), %%rsi; stc;" code "; 9: add $128, %%rsp" \
                 : "+r"(ten), "+r"(eleven)                                                 \
                 :                                                                         \
                 : "rax", "rcx", "rdx", "rsi", "memory");                                  \
    const uint64_t first = ten, second = eleven;                                           \
    printf("%ld %ld\n", first, second);                                                    \
  }

int main(void) {
  const struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGTRAP, &action, NULL);
  asm volatile("wrgsbase %0" : : "r"(table));
  SHOW("xchg %%r10, %%r11; adc table+8(%%rip), %%r10; mov table(%%rip), %%r11b");
  SHOW("cmovnc %%r11, %%r10; mulx %%r10, %%rax, %%rcx; push %%r10; pop %%r11");
  SHOW("mov %%gs:8, %%r10; add %%gs:-3(%%r11), %%r11; rdgsbase %%rax; add (%%rax), %%r10");
  SHOW("mov $300000000, %%r11; 1: add $3, %%r10; dec %%r11; jnz 1b");
  SHOW("lea 1f(%%rip), %%r11; call *%%r11; jmp 2f; 1: mov $4, %%r11; ret; 2:");
  SHOW("lea 1f(%%rip), %%r10; mov %%r10, %%gs:24; mov $24, %%r10; jmp *%%gs:(%%r10); ud2; 1:");
  SHOW("mov $39, %%eax; syscall; and $1, %%r11");
  SHOW("mov (%%r10), %%r11");
  SHOW("mov 8(%%r11,%%r10,2), %%r10");
  SHOW("mov $-8, %%r10; mov (%%r10), %%r11");
  SHOW("mov $-8, %%r11; mov (%%rsp,%%r11), %%rax; mov $0, %%ecx; mov %%r11, %%rsi; rep lodsb");
  SHOW(
      "mov $64, %%r10; lea table(%%rip), %%r11; bt %%r10, (%%r11); setc %%r10b; mov $-64, %%r11; bt %%r11d, "
      "table+8(%%rip)");
  SHOW("int3");
  SHOW("call *(%%r11)");
}

// With no argument it shows where its data is, and later what that holds. Otherwise it stores to each address in every
// way, and prints the ways that did not fault there.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static _Alignas(64) volatile long data[512];
static sigjmp_buf back;
static volatile uint64_t faulted_at;

static void on_fault(int number, siginfo_t* info, void* context) {
  (void)context;
  faulted_at = (uint64_t)info->si_addr;
  siglongjmp(back, number);
}

#define TRY(name, ...)           \
  faulted_at = 0;                \
  if (sigsetjmp(back, 1) == 0) { \
    __VA_ARGS__;                 \
    siglongjmp(back, 1);         \
  }                              \
  if (faulted_at != address) {   \
    puts(name);                  \
  }
// The address is in rdi, and rsi points at its own data.
#define WAY(code)                                                                                     \
  TRY(code, __asm__ volatile("mov %%rsp, %%rbx; " code "; mov %%rbx, %%rsp" ::"D"(address), "S"(data) \
                             : "rbx", "memory"))

static void store_by_long_address(uint64_t address) {
  uint8_t* code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  code[0] = 0xa2;
  memcpy(code + 1, &address, sizeof address);
  code[9] = 0xc3;
  ((void (*)(void))code)();
}

static void store_to(uint64_t address) {
  WAY("movq $1, (%%rdi)")
  WAY("lock incq (%%rdi)")
  WAY("movb %%ah, (%%rdi)")
  WAY("sub $0x7fff0000, %%rdi; movq $1, 0x7fff0000(%%rdi)")
  WAY("sub %%rsi, %%rdi; sar $3, %%rdi; movq $1, (%%rsi,%%rdi,8)")
  WAY("sub %%rsp, %%rdi; movq $1, (%%rsp,%%rdi)")
  WAY("movq $1, (%%rsi); xchg %%rsi, %%rdi; movq $1, (%%rsi)")
  WAY("mov %%rdi, %%r10; mov %%rdi, %%r11; mov %%r11, (%%r10)")
  WAY("sub %%fs:0, %%rdi; movq $1, %%fs:(%%rdi)")
  WAY("sub %%rsi, %%rdi; shl $3, %%rdi; bts %%rdi, (%%rsi)")
  WAY("wrgsbase %%rdi; movq $1, %%gs:0")
  WAY("sub %%rsp, %%rdi; shl $3, %%rdi; bts %%rdi, (%%rsp)")
  WAY("stosq")
  WAY("mov $9, %%ecx; rep movsb")
  WAY("mov $0x1000000, %%ecx; rep stosb")
  WAY("vmovdqu %%ymm0, (%%rdi)")
  WAY("fnstcw (%%rdi)")
  WAY("lea 8(%%rdi), %%rsp; push $1")
  WAY("mov %%rdi, %%rsp; jmp 1f; 1: movq $1, (%%rsp)")
  WAY("add $8, %%rdi; push %%rdi; pop %%rsp; call 1f; 1: nop")
#ifdef FURTHER_WAY
  WAY(FURTHER_WAY)
#endif
  TRY("movabs", store_by_long_address(address))
  // Neither of these stores anything.
  __asm__ volatile("rep stosb" ::"D"(address), "c"(0));
  __asm__ volatile("xchg %0, %%rsp; nop; xchg %0, %%rsp" ::"r"(address));
}

int main(int count, char** words) {
  if (count == 1) {
    printf("%p\n", (void*)data);
    sleep(2);
    return printf("%ld\n", data[0]) < 0;
  }
  static char stack[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
  sleep(1);
  for (int each = 1; each < count; ++each) {
    store_to(strtoull(words[each], NULL, 0));
  }
  puts("done");
}

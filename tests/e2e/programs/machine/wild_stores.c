// With no argument it shows where its data is, and later what that holds. Otherwise it uses each address in every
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
static uint64_t thread_pointer;

static void on_fault(int number, siginfo_t* info, void* context) {
  (void)context;
  __asm__ volatile("wrfsbase %0" ::"r"(thread_pointer));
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
#define HARMLESS(code)                                                                                          \
  __asm__ volatile("mov %0, %%rdi; mov %1, %%rsi; mov %%rsp, %%rbx; " code "; mov %%rbx, %%rsp" ::"r"(address), \
                   "r"(data)                                                                                    \
                   : "rax", "rbx", "rcx", "rsi", "rdi", "r10", "r11", "xmm0", "xmm1", "xmm2", "memory");
#define WAY(code) TRY(code, HARMLESS(code))
// Counted from rsi, only the last index leads to the address.
#define LAST_INDEX(vector, place)                                                                     \
  "vzeroall; vmovups %%ymm0, (%%rsi); vmovups %%ymm0, 32(%%rsi); sub %%rsi, %%rdi; mov %%rdi, " place \
  "(%%rsi);"                                                                                          \
  "vmovups (%%rsi), %%" vector ";"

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
  WAY("wrgsbase %%rdi; xor %%edi, %%edi; movq $1, %%gs:(%%edi)")
  WAY("sub %%rsi, %%rdi; shl $3, %%rdi; bts %%rdi, data(%%rip)")
  WAY("sub $64, %%rdi; mov $512, %%ecx; bts %%ecx, (%%rdi)")
  WAY("pcmpeqb %%xmm1, %%xmm1; maskmovdqu %%xmm1, %%xmm1")
  WAY("vpcmpeqb %%ymm1, %%ymm1, %%ymm1; vpmaskmovd %%ymm1, %%ymm1, (%%rdi)")
  WAY("vzeroall; vpmaskmovd %%ymm1, %%ymm1, (%%rdi); movq $1, (%%rdi)")
  WAY("xor %%ecx, %%ecx; rep stosb; movq $1, (%%rdi)")
  WAY("push $1; pop (%%rdi)")
#ifdef __CLZERO__
  WAY("mov %%rdi, %%rax; clzero")
#endif
#ifdef __MOVDIRI__
  WAY("movdiri %%rsi, (%%rdi)")
#endif
#ifdef __MOVDIR64B__
  WAY("movdir64b (%%rsi), %%rdi")
#endif
#ifdef __AVX512F__
  WAY(LAST_INDEX("zmm1", "56") "kxnorw %%k0, %%k0, %%k1; vpscatterqq %%zmm1, (%%rsi,%%zmm1)%{%%k1%}")
  WAY(LAST_INDEX("zmm29", "56") "kxnorw %%k0, %%k0, %%k7; vpscatterqd %%ymm1, (%%rsi,%%zmm29)%{%%k7%}")
  WAY("vpbroadcastq %%rdi, %%zmm1; kxnorw %%k0, %%k0, %%k1; vscatterqpd %%zmm1, (,%%zmm1)%{%%k1%}")
  WAY("vzeroall; sub $64, %%rdi; kxnorw %%k0, %%k0, %%k1; vpscatterdd %%zmm1, 64(%%rdi,%%zmm1,4)%{%%k1%}")
  WAY("vzeroall; wrgsbase %%rdi; xor %%eax, %%eax; kxnorw %%k0, %%k0, %%k1;"
      "vpscatterdd %%zmm1, %%gs:(%%eax,%%zmm1)%{%%k1%}")
  HARMLESS("vpbroadcastq %%rdi, %%zmm1; kxorw %%k0, %%k0, %%k1; vpscatterqq %%zmm1, (,%%zmm1)%{%%k1%}")
  HARMLESS("kxorw %%k0, %%k0, %%k1; vmovdqu32 %%zmm1, (%%rdi)%{%%k1%}")
#endif
  TRY("movabs", store_by_long_address(address))
  // Neither of these stores anything.
  __asm__ volatile("rep stosb" ::"D"(address), "c"(0));
  __asm__ volatile("xchg %0, %%rsp; nop; xchg %0, %%rsp" ::"r"(address));
}

static void load_from(uint64_t address) {
  WAY("mov (%%rdi), %%rax")
  WAY("mov (%%rdi), %%r10")
  WAY("mov %%rdi, %%r10; mov %%rdi, %%r11; add (%%r10), %%r11")
  WAY("mov (%%rsi), %%rax; cmp %%rsi, %%rdi; cmovne %%rdi, %%rsi; mov (%%rsi), %%rax")
  WAY("mov %%rdi, (%%rsi); mov (%%rsi), %%rsi; mov (%%rsi), %%rsi")
  WAY("add $0x7fff0000, %%rdi; mov -0x7fff0000(%%rdi), %%rax")
  WAY("sub %%rsp, %%rdi; mov (%%rsp,%%rdi), %%rax")
  WAY("sub %%fs:0, %%rdi; mov %%fs:(%%rdi), %%rax")
  WAY("wrgsbase %%rdi; mov %%gs:0, %%rax")
  WAY("wrfsbase %%rdi; mov %%fs:0, %%rax")
  WAY("sub %%rsi, %%rdi; shl $3, %%rdi; bt %%rdi, (%%rsi)")
  WAY("1: cmpq $12345, (%%rdi); je 1b")
  WAY("push (%%rdi)")
  WAY("call *(%%rdi)")
  WAY("jmp *(%%rdi)")
  WAY("mov %%rdi, %%rsp; pop %%rax")
  WAY("mov %%rdi, %%rsp; ret")
  WAY("mov %%rdi, %%rbp; leave")
  WAY("lea 8(%%rdi), %%rbp; enter $0, $2")
  WAY("mov $7, %%eax; sub %%rax, %%rdi; xchg %%rdi, %%rbx; xlat; mov %%rdi, %%rbx")
  WAY("xchg %%rsi, %%rdi; movsq")
  WAY("xchg %%rsi, %%rdi; mov $9, %%ecx; rep movsb")
  WAY("mov $9, %%ecx; repe cmpsb")
  WAY("mov $9, %%ecx; repne scasb")
  WAY("fldl (%%rdi)")
  WAY(LAST_INDEX("ymm1", "24") "vpcmpeqb %%ymm2, %%ymm2, %%ymm2; vpgatherqq %%ymm2, (%%rsi,%%ymm1), %%ymm0")
  WAY(LAST_INDEX("ymm1", "24") "vpcmpeqb %%ymm2, %%ymm2, %%ymm2; vgatherqps %%xmm2, (%%rsi,%%ymm1), %%xmm0")
  HARMLESS(LAST_INDEX("ymm1", "24") "vpcmpeqb %%xmm2, %%xmm2, %%xmm2; vpgatherqq %%ymm2, (%%rsi,%%ymm1), %%ymm0")
#ifdef __AVX512F__
  WAY(LAST_INDEX("zmm1", "56") "kxnorw %%k0, %%k0, %%k1; vpgatherqq (%%rsi,%%zmm1), %%zmm0%{%%k1%}")
#endif
  HARMLESS("prefetcht0 (%%rdi); prefetchw (%%rdi); nopl (%%rdi); lea (%%rdi), %%rax")
  HARMLESS("vzeroall; vmaskmovpd (%%rdi), %%ymm1, %%ymm1")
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
  __asm__("rdfsbase %0" : "=r"(thread_pointer));
  sleep(1);
  for (int each = 1; each < count; ++each) {
    store_to(strtoull(words[each], NULL, 0));
    load_from(strtoull(words[each], NULL, 0));
  }
  puts("done");
}

// Prints what a program finds in its registers: at its start, in a signal's handler, and after one.
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <xmmintrin.h>

enum { kDirectionFlag = 0x400, kRoundToZero = 0x7f80 };

// Filled before the C library has run.
_Alignas(64) unsigned char at_entry[4096];
__asm__(
    ".globl entry\n"
    "entry: mov %rdx, %r8\n"
    "mov $0xe6, %eax\n"  // SSE, AVX and AVX-512, as far as the CPU has them.
    "xor %edx, %edx\n"
    "xsave at_entry(%rip)\n"
    "mov %r8, %rdx\n"
    "jmp _start\n");

static int has_avx512;
static unsigned handlers_mode;
static uint64_t handlers_flags;

static void on_signal(int signal) {
  (void)signal;
  handlers_flags = __builtin_ia32_readeflags_u64();
  handlers_mode = _mm_getcsr();
  if (has_avx512) {
    __asm__ volatile("vpxord %zmm31, %zmm31, %zmm31; kxorw %k7, %k7, %k7");
  }
}

static int count_set(size_t from, size_t to) {
  int set = 0;
  for (size_t at = from; at < to; ++at) {
    set += at_entry[at] != 0;
  }
  return set;
}

int main(void) {
  printf("bytes set at the start: %d\n", count_set(160, 416) + count_set(576, sizeof at_entry));

  unsigned char wide[64];
  uint16_t mask = 0xffff;
  memset(wide, 0xff, sizeof wide);
  has_avx512 = __builtin_cpu_supports("avx512f");
  sigaction(SIGTRAP, &(struct sigaction){.sa_handler = on_signal}, NULL);
  _mm_setcsr(kRoundToZero);
  if (has_avx512) {
    __asm__ volatile("vmovdqu64 %0, %%zmm31; kmovw %1, %%k7; std; int3; cld; vmovdqu64 %%zmm31, %0; kmovw %%k7, %1"
                     : "+m"(wide), "+m"(mask));
  } else {
    __asm__ volatile("std; int3; cld");
  }
  printf("in the handler: mode %x, direction %d\n", handlers_mode, (handlers_flags & kDirectionFlag) != 0);
  printf("after it: mode %x, vector %x %x, mask %x\n", _mm_getcsr(), wide[0], wide[63], mask);
}

// Loops that only look idle run to their end, in no virtual time, with their registers intact.
// guest-only: it depends on how a guest is scheduled
// guest-options: --cpu free
#include <pthread.h>

#include "check.h"

static volatile int other_thread_ran;

static void* interfere(void* argument) {
  sleep_ms(1);
  other_thread_ran = 1;
  return argument;
}

// Every round has the same registers.
static void count_in_memory(void) {
  static uint64_t left = 40000000;
  asm volatile("1: subq $1, %0; je 2f; xor %%eax, %%eax; jmp 1b; 2:" : "+m"(left) : : "eax", "cc");
  CHECK_EQ(left, 0);
}

// Every round has the same general registers and memory.
static void count_in_a_vector(void) {
  double count = 0;
  asm volatile("1: addsd %1, %0; ucomisd %2, %0; jb 1b" : "+x"(count) : "x"(1.0), "x"(4e7) : "cc");
  CHECK(count == 4e7);
}

// A program built for its host uses AVX-512 without asking.
static void count_in_a_wide_vector(void) {
  uint32_t enabled;
  asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  if ((enabled & 0xe0) == 0xe0) {
    uint64_t sums[8];
    asm volatile(
        "vpxorq %%zmm17, %%zmm17, %%zmm17; vpternlogd $255, %%zmm1, %%zmm1, %%zmm1; mov $100000000, %%ecx;"
        "1: vpsubq %%zmm1, %%zmm17, %%zmm17; dec %%ecx; jnz 1b; vmovdqu64 %%zmm17, %0; vzeroupper"
        : "=m"(sums)
        :
        : "ecx", "xmm1", "cc");
    CHECK(sums[0] == 100000000 && sums[7] == 100000000);
  }
}

int main(void) {
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, interfere, NULL), 0);
  const int64_t before = now_ns();
  count_in_memory();
  count_in_a_vector();
  count_in_a_wide_vector();
  CHECK(now_ns() - before < 100 && !other_thread_ran);
  return 0;
}

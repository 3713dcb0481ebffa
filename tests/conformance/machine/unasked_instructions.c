// Instructions that a program runs without asking `cpuid` first tell it nothing of the host.
// guest-only: they are about the guest's own CPU

#include <cpuid.h>
#include <immintrin.h>

#include "check.h"

static unsigned char area[16384] __attribute__((aligned(64)));

static void check_enabled_registers(void) {
  unsigned low, high, components, bytes, unused;
  asm volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
  __cpuid_count(0xd, 0, components, bytes, unused, unused);
  CHECK_EQ(low, components);
  CHECK_EQ(high, 0);

  const uint64_t kept = 0x1122334455667788;
  uint64_t restored = 0;
  memset(area + 576, 0xa5, sizeof area - 576);
  asm volatile("movq %2, %%xmm5; xsave %1; pxor %%xmm5, %%xmm5; xrstor %1; movq %%xmm5, %0"
               : "=&r"(restored), "+m"(area)
               : "r"(kept), "a"(-1), "d"(-1)
               : "xmm5");
  CHECK_EQ(restored, kept);
  CHECK_EQ(area[512] & ~components, 0);
  for (size_t at = 832; at < sizeof area; ++at) {
    CHECK_EQ(area[at], 0xa5);
  }
}

// Every variation of the run must print the same.
__attribute__((target("rdrnd,rdseed,rdpid"))) static void print_chance(void) {
  unsigned long long first = 0, second = 0;
  unsigned narrow = 0;
  CHECK(_rdrand64_step(&first) && _rdseed64_step(&second) && _rdrand32_step(&narrow));
  CHECK(first != second);
  CHECK_EQ(_rdpid_u32(), 0);
  printf("%llx %llx %x\n", first, second, narrow);
}

int main(void) {
  check_enabled_registers();
  print_chance();
  return 0;
}

// rdtsc counts the monotonic clock's nanoseconds and changes only rax and rdx.
// guest-only: a real counter has its own rate
// guest-options: --drift-ppb 20000
#include <x86intrin.h>

#include "check.h"

static uint64_t read_among_live_registers(uint64_t mark) {
  uint64_t low, high, in_rcx = mark, in_r11;
  unsigned char carry;
  asm volatile("mov %%rcx, %%r11; stc; rdtsc; mov %%rax, %%rsi; setc %4; mov %%r11, %3"
               : "=a"(low), "=d"(high), "+c"(in_rcx), "=r"(in_r11), "=r"(carry)
               :
               : "r11", "rsi", "cc");
  CHECK(in_rcx == mark && in_r11 == mark && carry == 1);
  return high << 32 | low;
}

static void check_four_reads(uint64_t longest) {
  unsigned cpu = 1;
  const uint64_t before = now_ns();
  const uint64_t first = read_among_live_registers(before);
  const uint64_t second = __rdtscp(&cpu);
  const uint64_t after = now_ns();
  CHECK(before < first && first < second && second < after && after - before < longest);
  CHECK_EQ(cpu, 0);
}

int main(void) {
  // Otherwise they may pay for pages that were touched before.
  const uint64_t longest = computing_is_free() ? 80 : 20000;
  for (int round = 0; round < 2000; ++round) {
    getppid();
    check_four_reads(longest);
  }
  for (int round = 0; round < 2000; ++round) {
    check_four_reads(longest);
  }
  return 0;
}

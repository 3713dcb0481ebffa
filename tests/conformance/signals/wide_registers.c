// A program that was built for a host with AVX-512 keeps those registers across a handler that uses them too.

// guest-options: --cpu modelled

#include <sys/time.h>

#include "check.h"

static volatile sig_atomic_t handled;

static void on_missing_instruction(int signal) { _exit(signal == SIGILL ? 0 : 1); }

__attribute__((target("avx512f"))) static void on_alarm(int signal) {
  asm volatile("vpbroadcastd %0, %%zmm20; vpbroadcastd %0, %%zmm3; kxorw %%k2, %%k2, %%k2"
               :
               : "r"(signal)
               : "xmm3", "xmm20", "k2");
  ++handled;
}

__attribute__((target("avx512f"))) int main(void) {
  signal(SIGILL, on_missing_instruction);
  signal(SIGALRM, on_alarm);
  const struct itimerval every_millisecond = {{0, 1000}, {0, 1000}};
  CHECK_EQ(setitimer(ITIMER_REAL, &every_millisecond, NULL), 0);
  uint32_t lanes[2][16];
  unsigned mask;
  asm volatile(
      "vpbroadcastd %[value], %%zmm20; vpbroadcastd %[value], %%zmm3; kmovw %[value], %%k2;"
      "1: cmpl $3, %[handled]; jl 1b;"
      "vmovdqu32 %%zmm20, %[high]; vmovdqu32 %%zmm3, %[low]; kmovw %%k2, %[mask]"
      : [high] "=m"(lanes[0]), [low] "=m"(lanes[1]), [mask] "=r"(mask)
      : [value] "r"(0x1234), [handled] "m"(handled)
      : "xmm3", "xmm20", "k2", "cc");
  CHECK_EQ(mask, 0x1234);
  for (int lane = 0; lane < 16; ++lane) {
    CHECK(lanes[0][lane] == 0x1234 && lanes[1][lane] == 0x1234);
  }
  return 0;
}

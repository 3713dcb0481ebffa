// AVX-512's registers survive calls, clock reads and any number of nested signals, and a loop that changes only an
// upper lane is not taken for a spin. It passes at once on a host without them.

#include <setjmp.h>
#include <sys/syscall.h>

#include "check.h"

#define WIDE __attribute__((target("avx512f")))

enum { kDepth = 40 };

static sigjmp_buf back;
static int depth;

static void on_illegal(int number) { siglongjmp(back, number); }

#define CHECK_SURVIVES(value, code, ...)                                               \
  do {                                                                                 \
    long lanes[16];                                                                    \
    __asm__ volatile("vpbroadcastq %1, %%zmm1; vpbroadcastq %1, %%zmm20;" code         \
                     "; vmovdqu64 %%zmm1, (%0); vmovdqu64 %%zmm20, 64(%0); vzeroupper" \
                     :                                                                 \
                     : "r"(lanes), "r"(value), ##__VA_ARGS__                           \
                     : "rax", "rcx", "rdx", "r11", "xmm1", "xmm20", "memory", "cc");   \
    CHECK(lanes[7] == (value) && lanes[15] == (value));                                \
  } while (0)

WIDE static void nest(int number) {
  (void)number;
  const long own = ++depth;
  if (own < kDepth) {
    CHECK_SURVIVES(own, "int3");
  }
}

WIDE static int64_t time_to_count_in(int lane) {
  long lanes[8] = {0};
  lanes[lane] = 5000000;
  const int64_t began = now_ns();
  __asm__ volatile(
      "vmovdqu64 %0, %%zmm1; vpternlogd $255, %%zmm2, %%zmm2, %%zmm2;"
      "1: vptestmq %%zmm1, %%zmm1, %%k1; vpaddq %%zmm2, %%zmm1, %%zmm1%{%%k1%}; kortestw %%k1, %%k1; jnz 1b; vzeroupper"
      :
      : "m"(lanes)
      : "xmm1", "xmm2", "k1", "cc");
  return now_ns() - began;
}

WIDE int main(void) {
  signal(SIGILL, on_illegal);
  if (sigsetjmp(back, 1) != 0) {
    return 0;
  }
  for (long round = 1; round < 30; ++round) {
    CHECK_SURVIVES(round, "rdtsc; mov %%rax, %%rcx");
    CHECK_SURVIVES(round, "mov %2, %%eax; syscall", "i"(SYS_getppid));
  }
  sigaction(SIGTRAP, &(struct sigaction){.sa_handler = nest, .sa_flags = SA_NODEFER}, NULL);
  nest(0);
  CHECK(!in_guest() || time_to_count_in(7) < 2 * time_to_count_in(0) + MS);
  return 0;
}

// A handler that arrives in the middle of clock reads and calls leaves registers and rounding mode as they were.
#include <fenv.h>
#include <signal.h>

#include "check.h"

static volatile sig_atomic_t count;

static void clobber(int signal) {
  (void)signal;
  CHECK_EQ(fegetround(), FE_TONEAREST);
  fesetround(FE_DOWNWARD);
  __asm__ volatile("pcmpeqd %%xmm9, %%xmm9; mov $-1, %%r10" ::: "xmm9", "r10");
  ++count;
}

int main(void) {
  signal(SIGALRM, clobber);
  fesetround(FE_UPWARD);
  ualarm(137, 137);
  for (long round = 0; count < 50; ++round) {
    long call = 110, vector, general;  // getppid
    __asm__ volatile("movq %3, %%xmm9; mov %3, %%r10; syscall; movq %%xmm9, %1; mov %%r10, %2"
                     : "+a"(call), "=&r"(vector), "=&r"(general)
                     : "r"(round)
                     : "xmm9", "r10", "rcx", "r11", "memory");
    CHECK(vector == round && general == round);
    for (int64_t end = now_ns() + 400; now_ns() < end;) {
    }
    CHECK_EQ(fegetround(), FE_UPWARD);
  }
}

// A signal that ends a loop with no calls finds it at the same instruction, with the same registers, on every run.
// The harness compares what this prints.
// guest-only: on Linux the place is a matter of chance
#include <sys/time.h>
#include <ucontext.h>

#include "check.h"

static volatile sig_atomic_t rung;
static mcontext_t found;

static void ring(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)info;
  found = ((ucontext_t*)context)->uc_mcontext;
  rung = 1;
}

__attribute__((noinline)) static int has_rung(void) { return rung; }

static void wait_with_delay(int delay) {
  rung = 0;
  const int64_t before = now_ns();
  CHECK_EQ(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 30}, NULL), 0);
  while (!has_rung()) {
    for (volatile int count = 0; count < delay; ++count) {
      __builtin_ia32_pause();
    }
  }
  const int64_t waited = now_ns() - before;
  CHECK(waited >= 30000 && waited < (computing_is_free() ? 35000 : 50000));
  printf("%llx %llx %llx\n", found.gregs[REG_RIP], found.gregs[REG_RAX], found.gregs[REG_RSP]);
}

int main(void) {
  CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = ring, .sa_flags = SA_SIGINFO}, NULL), 0);
  wait_with_delay(0);
  wait_with_delay(3);
  wait_with_delay(100);
  return 0;
}

// guest-only: a spin that changes nothing is charged for its hour, and takes next to no real time
#include <signal.h>

#include "check.h"

static volatile sig_atomic_t rung;

static void ring(int signal) { rung = signal; }

int main(void) {
  signal(SIGALRM, ring);
  alarm(3600);
  while (!rung) {
  }
  CHECK_EQ((clock_ns(CLOCK_THREAD_CPUTIME_ID) + 500 * MS) / (1000 * MS), 3600);
}

// A timer's signals come between clock reads too, and at the same places wherever the grants end.
// guest-options: --cpu modelled
#include <sys/time.h>

#include "check.h"

static volatile int step;
static volatile sig_atomic_t signals, between_reads;

static void on_alarm(int number) {
  (void)number;
  ++signals;
  between_reads += step > 0;
  printf("%d\n", step);
}

int main(void) {
  signal(SIGALRM, on_alarm);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 170}, {0, 170}}, NULL) == 0);
  while (signals < 40) {
    for (step = 300; step > 0; --step) {
    }
    clock_ns(CLOCK_MONOTONIC);
  }
  signal(SIGALRM, SIG_IGN);
  CHECK(!in_guest() || between_reads >= 10);  // A real clock may be slow to read.
}

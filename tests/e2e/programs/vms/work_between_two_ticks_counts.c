#include "vm_alarms.h"

int main(void) {
  read_clock(CLOCK_MONOTONIC);  // Its pages come now.
  const double began = read_clock(CLOCK_MONOTONIC), used = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (volatile int turn = 0; turn < 100000; ++turn) continue;
  printf("%f", (read_clock(CLOCK_THREAD_CPUTIME_ID) - used) / (read_clock(CLOCK_MONOTONIC) - began));
}

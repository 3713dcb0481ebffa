#include "vm_alarms.h"

int main(void) {
  const double began = read_clock(CLOCK_MONOTONIC);
  fork();
  double last = 0.53, longest = 0;
  for (double now = 0; now < 0.58;) {
    for (volatile int turn = 0; turn < 300000; ++turn) continue;
    now = read_clock(CLOCK_MONOTONIC) - began;
    if (now - last > longest) longest = now - last;
    if (now > last) last = now;
  }
  printf("%f %f\n", longest, read_clock(CLOCK_PROCESS_CPUTIME_ID));
  wait(NULL);
}

// The raw and coarse clocks can be read, but not waited on.
#include "check.h"

int main(void) {
  const clockid_t clocks[] = {CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_REALTIME_COARSE};
  for (int index = 0; index < 3; ++index) {
    timer_t timer = NULL;
    CHECK(clock_ns(clocks[index]) > 0);
    CHECK_EQ(clock_nanosleep(clocks[index], 0, &(struct timespec){0, 1}, NULL), EOPNOTSUPP);
    CHECK_ERRNO(timer_create(clocks[index], NULL, &timer), EOPNOTSUPP);
  }
}

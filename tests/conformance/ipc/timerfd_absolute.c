// An absolute time is on the timer's own clock, and one in the past expires at once.

#include <sys/timerfd.h>

#include "readiness.h"

int main(void) {
  const clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME};
  for (int index = 0; index < 3; ++index) {
    const int fd = timerfd_create(clocks[index], 0);
    const int64_t due = clock_ns(clocks[index]) + 20 * MS;
    CHECK_EQ(timerfd_settime(fd, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = timespec_of(due)}, NULL), 0);
    await_events(fd, POLLIN);
    CHECK(clock_ns(clocks[index]) >= due);
    CHECK_EQ(timerfd_settime(fd, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = {0, 1}}, NULL), 0);
    await_events(fd, POLLIN);
  }
}

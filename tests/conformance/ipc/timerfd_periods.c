// A read counts every period that has passed.

#include <sys/timerfd.h>

#include "readiness.h"

int main(void) {
  const int fd = timerfd_create(CLOCK_MONOTONIC, 0);
  struct itimerspec setting = {timespec_of(10 * MS), timespec_of(10 * MS)};
  const int64_t start = now_ns();
  CHECK_EQ(timerfd_settime(fd, 0, &setting, NULL), 0);
  sleep_ms(55);
  uint64_t ticks = 0;
  CHECK_EQ(read(fd, &ticks, sizeof ticks), sizeof ticks);
  CHECK(ticks >= 5 && (int64_t)ticks <= (now_ns() - start) / (10 * MS));
  CHECK_EQ(read(fd, &ticks, sizeof ticks), sizeof ticks);
  CHECK(now_ns() - start >= 60 * MS);

  CHECK_EQ(timerfd_settime(fd, 0, &(struct itimerspec){0}, &setting), 0);
  CHECK_EQ(setting.it_interval.tv_nsec, 10 * MS);
  CHECK_EQ(poll_one(fd, POLLIN, 30), 0);
}

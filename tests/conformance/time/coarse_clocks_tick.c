// The coarse clocks stand still between ticks. Ceph's event loop would spin on a timer of 1 ms if they did not.
// guest-options: --drift-ppb 50000000
#include <sys/syscall.h>

#include "check.h"

static int64_t ns_of(struct timespec time) { return time.tv_sec * 1000 * MS + time.tv_nsec; }

static void check_ticks(clockid_t coarse, clockid_t fine) {
  struct timespec time;
  CHECK_EQ(clock_getres(coarse, &time), 0);
  const int64_t tick = ns_of(time);
  CHECK(tick >= MS && tick <= 10 * MS);
  CHECK_EQ(syscall(SYS_clock_getres, coarse, &time), 0);
  CHECK_EQ(ns_of(time), tick);

  for (int64_t last = clock_ns(coarse), steps = 0; steps < 5; usleep(200)) {
    const int64_t read = clock_ns(coarse);
    CHECK_EQ(syscall(SYS_clock_gettime, coarse, &time), 0);
    CHECK(read <= ns_of(time) && ns_of(time) <= clock_ns(coarse) && ns_of(time) <= clock_ns(fine));
    CHECK(read == last || read - last > tick / 2);
    steps += read != last;
    last = read;
  }
}

int main(void) {
  check_ticks(CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC);
  check_ticks(CLOCK_REALTIME_COARSE, CLOCK_REALTIME);
}

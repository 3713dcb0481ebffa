// Linux reads these clocks and their resolutions in the vDSO, so a program's filter need not allow the calls.
// guest-only: on a host whose clock source the vDSO cannot read, they are calls after all

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "check.h"

static void refuse(int number) {
  struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_ABS, offsetof(struct seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EIO),
                                BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  CHECK_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}), 0);
}

int main(void) {
  const int clocks[] = {
      CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE,
      CLOCK_BOOTTIME, CLOCK_TAI};
  struct timespec first[CLOCK_TAI + 1], resolutions[CLOCK_TAI + 1], reading;
  for (size_t index = 0; index < sizeof clocks / sizeof *clocks; ++index) {
    CHECK_EQ(syscall(SYS_clock_gettime, clocks[index], &first[clocks[index]]), 0);
    CHECK_EQ(syscall(SYS_clock_getres, clocks[index], &resolutions[clocks[index]]), 0);
  }
  sleep_ms(10);  // For the coarse ones to move.
  CHECK_EQ(clock_getres(CLOCK_THREAD_CPUTIME_ID, &reading), 0);
  CHECK_ERRNO(clock_getres(CLOCK_TAI + 32, &reading), EINVAL);
  CHECK_ERRNO(clock_gettime(CLOCK_TAI + 32, &reading), EINVAL);

  CHECK_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  refuse(SYS_clock_gettime);
  refuse(SYS_clock_getres);
  for (size_t index = 0; index < sizeof clocks / sizeof *clocks; ++index) {
    const struct timespec before = first[clocks[index]], resolution = resolutions[clocks[index]];
    CHECK_EQ(clock_gettime(clocks[index], &reading), 0);
    const long passed = (reading.tv_sec - before.tv_sec) * 1000000000 + reading.tv_nsec - before.tv_nsec;
    CHECK(passed > 0 && passed < 100000000);
    CHECK_EQ(clock_getres(clocks[index], NULL), 0);
    CHECK_EQ(clock_getres(clocks[index], &reading), 0);
    CHECK(reading.tv_sec == resolution.tv_sec && reading.tv_nsec == resolution.tv_nsec);
  }
  CHECK_ERRNO(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &reading), EIO);
  CHECK_ERRNO(clock_getres(CLOCK_PROCESS_CPUTIME_ID, &reading), EIO);
}

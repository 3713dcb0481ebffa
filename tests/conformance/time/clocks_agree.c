// The vDSO, the system calls, times, sysinfo and the CPU clocks tell one story.
// guest-options: --drift-ppb 50000000
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>

#include "check.h"

static void check_call_lies_between_reads(clockid_t clock) {
  struct timespec called;
  int64_t before = clock_ns(clock);
  CHECK_EQ(syscall(SYS_clock_gettime, clock, &called), 0);
  int64_t reading = called.tv_sec * 1000 * MS + called.tv_nsec;
  CHECK(before <= reading && reading <= clock_ns(clock));
}

static void check_cpu_clocks(void) {
  int64_t wall = now_ns();
  int64_t cpu = clock_ns(CLOCK_PROCESS_CPUTIME_ID);
  sleep_ms(50);
  CHECK(clock_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu < 25 * MS);
  while (clock_ns(CLOCK_THREAD_CPUTIME_ID) < cpu + 30 * MS) {
  }
  CHECK(now_ns() - wall >= 75 * MS);
  clockid_t own;
  CHECK_EQ(pthread_getcpuclockid(pthread_self(), &own), 0);
  CHECK(clock_ns(own) >= 30 * MS);
  struct rusage usage;
  CHECK_EQ(getrusage(RUSAGE_SELF, &usage), 0);
  CHECK(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec >= 20000);
}

int main(void) {
  clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME, CLOCK_REALTIME_COARSE};
  struct tms used;
  clock_t ticks = times(&used);
  check_cpu_clocks();
  CHECK(times(&used) - ticks >= 7);
  CHECK(used.tms_utime + used.tms_stime >= 2);
  for (size_t index = 0; index < sizeof clocks / sizeof *clocks; ++index) {
    check_call_lies_between_reads(clocks[index]);
  }
  struct timeval day;
  CHECK_EQ(syscall(SYS_gettimeofday, &day, NULL), 0);
  CHECK(llabs(day.tv_sec - time(NULL)) <= 1);
  struct sysinfo info;
  CHECK_EQ(sysinfo(&info), 0);
  CHECK(llabs(info.uptime - clock_ns(CLOCK_BOOTTIME) / (1000 * MS)) <= 2);
  struct timespec unused;
  CHECK_ERRNO(clock_gettime(1234, &unused), EINVAL);
}

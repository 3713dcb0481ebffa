// guest-only: a guest with four cores says so everywhere, and runs four busy threads side by side
// guest-options: --cores 4
#include <cpuid.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <x86intrin.h>

#include "check.h"

enum { kCores = 4 };

static _Atomic int64_t latest_time;

static int lines_with(const char* path, const char* start) {
  FILE* file = fopen(path, "r");
  CHECK(file != NULL);
  int count = 0;
  for (char line[1000]; fgets(line, sizeof line, file) != NULL;) {
    count += strncmp(line, start, strlen(start)) == 0;
  }
  fclose(file);
  return count;
}

// No thread may read an earlier time than one that another has shown it.
static void* work(void* unused) {
  while (clock_ns(CLOCK_THREAD_CPUTIME_ID) < 10 * MS) {
    for (volatile int round = 0; round < 1000; ++round) {
    }
    const int64_t seen = latest_time;
    const int64_t now = now_ns();
    CHECK(now >= seen);
    latest_time = now;
  }
  return unused;
}

static int64_t milliseconds_for(int threads) {
  pthread_t workers[2 * kCores];
  const int64_t start = now_ns();
  for (int index = 0; index < threads; ++index) {
    CHECK_EQ(pthread_create(&workers[index], NULL, work, NULL), 0);
  }
  for (int index = 0; index < threads; ++index) {
    CHECK_EQ(pthread_join(workers[index], NULL), 0);
  }
  return (now_ns() - start) / MS;
}

static int confine_to(unsigned long cores) { return sched_setaffinity(0, sizeof cores, (cpu_set_t*)&cores); }

int main(void) {
  CHECK_EQ(sysconf(_SC_NPROCESSORS_ONLN), kCores);
  CHECK_EQ(sysconf(_SC_NPROCESSORS_CONF), kCores);
  CHECK_EQ(lines_with("/proc/cpuinfo", "processor"), kCores);
  CHECK_EQ(lines_with("/proc/stat", "cpu"), 1 + kCores);
  CHECK_EQ(lines_with("/sys/devices/system/cpu/cpu2/topology/thread_siblings", "4\n"), 1);
  CHECK_ERRNO(access("/sys/devices/system/cpu/cpu4", F_OK), ENOENT);

  CHECK_EQ(milliseconds_for(kCores), 10);
  CHECK(llabs(milliseconds_for(2 * kCores) - 21) <= 1);

  CHECK_ERRNO(confine_to(1 << kCores), EINVAL);
  CHECK_EQ(confine_to(0xfd), 0);
  CHECK_EQ(lines_with("/proc/self/status", "Cpus_allowed_list:\t0,2-3\n"), 1);
  CHECK_EQ(confine_to(1 << 3), 0);
  unsigned core = 0;
  __rdtscp(&core);
  CHECK_EQ(core, 3);
  CHECK_EQ(sched_getcpu(), 3);
  unsigned eax, ebx, ecx, edx;
  __cpuid(1, eax, ebx, ecx, edx);
  CHECK_EQ(ebx >> 16, 3 << 8 | kCores);
  CHECK_EQ(milliseconds_for(2), 20);
}

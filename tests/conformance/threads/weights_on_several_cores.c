// guest-only: it needs two cores that nothing else uses
// guest-options: --cores 2 --cpu modelled --speed-thousandths 10
// Threads that share a core divide it by their weights, whatever runs on another core.
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>

#include "check.h"

static const int64_t kLength = 300 * MS;

struct Busy {
  int nice;
  int core;  // Or -1 for any.
  int percent;
  pthread_t thread;
};

static int64_t began;

static void* keep_busy(void* argument) {
  const struct Busy* busy = argument;
  CHECK_EQ(setpriority(PRIO_PROCESS, gettid(), busy->nice), 0);
  if (busy->core >= 0) {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(busy->core, &cores);
    CHECK_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
  }
  while (now_ns() < began + kLength) {
    getppid();
  }
  const int64_t percent = 100 * clock_ns(CLOCK_THREAD_CPUTIME_ID) / kLength;
  CHECK_EQ(llabs(percent - busy->percent) <= 6 ? busy->percent : percent, busy->percent);
  return NULL;
}

static void check(struct Busy* threads, int count) {
  began = now_ns();
  for (int index = 0; index < count; ++index) {
    CHECK_EQ(pthread_create(&threads[index].thread, NULL, keep_busy, &threads[index]), 0);
  }
  for (int index = 0; index < count; ++index) {
    CHECK_EQ(pthread_join(threads[index].thread, NULL), 0);
  }
}

int main(void) {
  check((struct Busy[]){{0, -1, 100}, {12, -1, 75}, {17, -1, 25}}, 3);
  check((struct Busy[]){{0, 0, 50}, {0, 0, 50}, {10, 1, 75}, {15, 1, 25}}, 4);
}

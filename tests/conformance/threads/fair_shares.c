// guest-only: on an otherwise idle core, busy threads share by weight, and a sleeper is not kept waiting by them
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/resource.h>

#include "check.h"

static atomic_int done;

struct hog {
  int nice;
  int yields;
  pthread_t thread;
  int64_t used;
};

static void* keep_busy(void* argument) {
  struct hog* hog = argument;
  CHECK_EQ(setpriority(PRIO_PROCESS, 0, hog->nice), 0);
  while (!done) {
    hog->yields ? sched_yield() : getppid();
  }
  hog->used = clock_ns(CLOCK_THREAD_CPUTIME_ID);
  return NULL;
}

// The first one's share, in percent.
static int64_t share_between(struct hog first, struct hog second) {
  done = 0;
  CHECK_EQ(pthread_create(&first.thread, NULL, keep_busy, &first), 0);
  CHECK_EQ(pthread_create(&second.thread, NULL, keep_busy, &second), 0);
  sleep_ms(20);
  for (int round = 0; round < 100; ++round) {
    const int64_t before = now_ns();
    sleep_ms(1);
    CHECK(now_ns() - before < MS + 20000);
  }
  done = 1;
  CHECK_EQ(pthread_join(first.thread, NULL), 0);
  CHECK_EQ(pthread_join(second.thread, NULL), 0);
  return 100 * first.used / (first.used + second.used);
}

int main(void) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(0, &one);
  CHECK_EQ(sched_setaffinity(0, sizeof one, &one), 0);
  CHECK(llabs(share_between((struct hog){0}, (struct hog){0}) - 50) <= 3);
  CHECK(llabs(share_between((struct hog){0}, (struct hog){.nice = 5}) - 75) <= 3);
  CHECK(share_between((struct hog){0}, (struct hog){.yields = 1}) > 52);
  CHECK_EQ(getpriority(PRIO_PROCESS, 0), 0);
}

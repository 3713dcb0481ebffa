// A loop that waits on memory ends at the setter's time even though it changes something, and its count repeats.
#include <pthread.h>
#include <stdatomic.h>

#include "check.h"

static int64_t start;
static atomic_int done;

static void* finish_later(void* unused) {
  const struct timespec deadline = timespec_of(start + 20 * MS);
  CHECK_EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL), 0);
  done = 1;
  return unused;
}

static void on_alarm(int signal) { done = signal; }

static void count_until_done(int64_t wait) {
  uint64_t rounds = 0;
  while (!done) {
    ++rounds;
  }
  const int64_t waited = now_ns() - start;
  CHECK(waited >= wait && waited < wait + slack_ns());
  printf("%llu rounds\n", (unsigned long long)rounds);
  done = 0;
}

int main(void) {
  start = now_ns();
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, finish_later, NULL), 0);
  count_until_done(20 * MS);
  CHECK_EQ(pthread_join(thread, NULL), 0);

  signal(SIGALRM, on_alarm);
  start = now_ns();
  ualarm(10000, 0);
  count_until_done(10 * MS);
}

// A CPU timer's signal goes to the threads that use the time, and leaves a sleeping main thread alone.
// also-on-cores: 3
#include <pthread.h>
#include <stdatomic.h>
#include <sys/time.h>

#include "check.h"

enum { kSamplesEach = 5 };

static _Thread_local volatile sig_atomic_t samples;
static atomic_int sampled_enough;

static void on_sample(int signal) {
  (void)signal;
  sampled_enough += ++samples == kSamplesEach;
}

static void* work(void* unused) {
  while (sampled_enough < 2) {
    for (volatile int round = 0; round < 1000; ++round) {
    }
    CHECK(clock_ns(CLOCK_THREAD_CPUTIME_ID) < (in_guest() ? 50 : 20000) * MS);
  }
  return unused;
}

static void check_timer(int which, int number) {
  sampled_enough = samples = 0;
  signal(number, on_sample);
  pthread_t workers[2];
  for (int index = 0; index < 2; ++index) {
    CHECK_EQ(pthread_create(&workers[index], NULL, work, NULL), 0);
  }
  CHECK_EQ(setitimer(which, &(struct itimerval){{0, 1100}, {0, 1100}}, NULL), 0);
  for (int index = 0; index < 2; ++index) {
    CHECK_EQ(pthread_join(workers[index], NULL), 0);
  }
  CHECK_EQ(setitimer(which, &(struct itimerval){0}, NULL), 0);
  CHECK(samples < kSamplesEach);
}

int main(void) {
  check_timer(ITIMER_PROF, SIGPROF);
  check_timer(ITIMER_VIRTUAL, SIGVTALRM);
}

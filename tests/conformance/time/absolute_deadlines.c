// Condition variables, semaphores, futexes and sleeps end at the time asked for, on both clocks.
// guest-options: --drift-ppb 200000
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/syscall.h>

#include "check.h"

static void wait_on_condition(clockid_t clock, const struct timespec* deadline) {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  pthread_mutex_lock(&mutex);
  CHECK_EQ(pthread_cond_clockwait(&condition, &mutex, clock, deadline), ETIMEDOUT);
}

static void wait_on_semaphore(clockid_t clock, const struct timespec* deadline) {
  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  CHECK_ERRNO(sem_clockwait(&semaphore, clock, deadline), ETIMEDOUT);
}

static void wait_on_futex(clockid_t clock, const struct timespec* deadline) {
  int word = 0;
  int operation = FUTEX_WAIT_BITSET | (clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0);
  CHECK_ERRNO(syscall(SYS_futex, &word, operation, 0, deadline, NULL, FUTEX_BITSET_MATCH_ANY), ETIMEDOUT);
}

static void sleep_until(clockid_t clock, const struct timespec* deadline) {
  CHECK_EQ(clock_nanosleep(clock, TIMER_ABSTIME, deadline, NULL), 0);
}

int main(void) {
  void (*waits[])(clockid_t, const struct timespec*) = {wait_on_condition, wait_on_semaphore, wait_on_futex,
                                                        sleep_until};
  clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC};
  for (int test = 0; test < 8; ++test) {
    clockid_t clock = clocks[test % 2];
    int64_t deadline = clock_ns(clock) + 10 * MS;
    struct timespec given = timespec_of(deadline);
    waits[test / 2](clock, &given);
    CHECK(clock_ns(clock) >= deadline);
    CHECK(clock_ns(clock) < deadline + slack_ns());
    waits[test / 2](clock, &given);  // A past deadline does not wait.
    CHECK(clock_ns(clock) < deadline + 2 * slack_ns());
  }
}

// Waiters that are moved to a priority-inheritance lock, as its condition variables do, and signals before and after.
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>

#include "check.h"

static int condition, lock;
static atomic_int signals;

static void on_signal(int signal) {
  (void)signal;
  ++signals;
}

static long futex(int* word, int command, int value, long count) {
  return syscall(SYS_futex, word, command | FUTEX_PRIVATE_FLAG, value, count, &lock, 0);
}

static int holder(void) { return lock & FUTEX_TID_MASK; }

// Gives its errno, or 0 if it got the lock. It keeps that for as long as `go_on` points to 0.
static void* await_move(void* go_on) {
  if (futex(&condition, FUTEX_WAIT_REQUEUE_PI, 0, 0) != 0) {
    return (void*)(long)errno;  // NOLINT(performance-no-int-to-ptr)
  }
  CHECK_EQ(holder(), gettid());
  while (go_on != NULL && *(atomic_int*)go_on == 0) {
    sleep_ms(1);
  }
  CHECK_EQ(futex(&lock, FUTEX_UNLOCK_PI, 0, 0), 0);
  return NULL;
}

static pthread_t start_waiter(atomic_int* go_on) {
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, await_move, go_on), 0);
  return thread;
}

static long result_of(pthread_t thread) {
  void* result = NULL;
  CHECK_EQ(pthread_join(thread, &result), 0);
  return (long)result;
}

// A waiter may not have got there yet.
static void move(long count) {
  for (int tries = 0; count > 0; ++tries) {
    CHECK(tries < 20000);
    sleep_ms(1);
    const long moved = futex(&condition, FUTEX_CMP_REQUEUE_PI, 1, count - 1);
    CHECK(moved >= 0);
    count -= moved;
  }
}

static void check_signals(void) {
  CHECK_EQ(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal}, NULL), 0);
  CHECK_EQ(futex(&lock, FUTEX_LOCK_PI, 0, 0), 0);
  const pthread_t waiter = start_waiter(NULL);
  sleep_ms(5);
  pthread_kill(waiter, SIGUSR1);
  while (signals == 0) {
    sleep_ms(1);
  }
  move(1);
  pthread_kill(waiter, SIGUSR1);
  CHECK_EQ(result_of(waiter), EAGAIN);
  CHECK_EQ(futex(&lock, FUTEX_UNLOCK_PI, 0, 0), 0);
}

static void check_a_free_lock_is_taken_at_once(void) {
  atomic_int go_on = 0;
  const pthread_t waiters[] = {start_waiter(&go_on), start_waiter(&go_on), start_waiter(&go_on)};
  move(3);
  CHECK(holder() != 0);
  CHECK_ERRNO(futex(&lock, FUTEX_TRYLOCK_PI, 0, 0), EAGAIN);
  go_on = 1;
  for (int index = 0; index < 3; ++index) {
    CHECK_EQ(result_of(waiters[index]), 0);
  }
  CHECK_EQ(lock, 0);
}

static void check_a_held_lock_is_handed_on(void) {
  atomic_int go_on = 0;
  CHECK_EQ(futex(&lock, FUTEX_LOCK_PI, 0, 0), 0);
  const pthread_t waiter = start_waiter(&go_on);
  move(1);
  CHECK_EQ((uint32_t)lock, gettid() | FUTEX_WAITERS);
  CHECK_EQ(futex(&lock, FUTEX_UNLOCK_PI, 0, 0), 0);
  CHECK(holder() != 0 && holder() != gettid());
  go_on = 1;
  CHECK_EQ(result_of(waiter), 0);
}

static void check_a_waiter_is_moved_to_its_own_lock_alone(void) {
  int other = 0;
  const pthread_t waiter = start_waiter(NULL);
  long moved = 0;
  while (moved == 0) {
    sleep_ms(1);
    moved = syscall(SYS_futex, &condition, FUTEX_CMP_REQUEUE_PI | FUTEX_PRIVATE_FLAG, 1, 0, &other, 0);
  }
  CHECK(moved == -1 && errno == EINVAL && other == 0);
  lock = FUTEX_TID_MASK;
  CHECK_ERRNO(futex(&condition, FUTEX_CMP_REQUEUE_PI, 1, 0), ESRCH);
  lock = 0;
  move(1);
  CHECK_EQ(result_of(waiter), 0);
}

// It has no robust list that names the lock.
static void* hold_and_end(void* go_on) {
  CHECK_EQ(futex(&lock, FUTEX_LOCK_PI, 0, 0), 0);
  while (*(atomic_int*)go_on == 0) {
    sleep_ms(1);
  }
  return NULL;
}

static void check_a_lock_outlives_its_holder(void) {
  atomic_int go_on = 0;
  pthread_t first;
  CHECK_EQ(pthread_create(&first, NULL, hold_and_end, &go_on), 0);
  while (holder() == 0) {
    sleep_ms(1);
  }
  const pthread_t waiters[] = {start_waiter(NULL), start_waiter(NULL)};
  move(2);
  go_on = 1;
  CHECK_EQ(result_of(first) + result_of(waiters[0]) + result_of(waiters[1]), 0);
  CHECK_EQ(lock, 0);
}

static void check_a_lone_waiter_can_unlock_without_a_call(void) {
  atomic_int go_on = 0;
  const pthread_t waiter = start_waiter(&go_on);
  move(1);
  CHECK(holder() != 0 && lock == holder());
  go_on = 1;
  CHECK_EQ(result_of(waiter), 0);
}

static void check_plain_calls_are_refused(void) {
  CHECK_EQ(futex(&lock, FUTEX_LOCK_PI, 0, 0), 0);
  const pthread_t waiter = start_waiter(NULL);
  move(1);
  CHECK_ERRNO(futex(&lock, FUTEX_WAKE, 1, 0), EINVAL);
  CHECK_ERRNO(syscall(SYS_futex, &lock, FUTEX_REQUEUE | FUTEX_PRIVATE_FLAG, 0, 1L, &condition, 0), EINVAL);
  CHECK_EQ(futex(&lock, FUTEX_UNLOCK_PI, 0, 0), 0);
  CHECK_EQ(result_of(waiter), 0);
}

static void* hold_and_await_move(void* other) {
  CHECK_EQ(futex(other, FUTEX_LOCK_PI, 0, 0), 0);
  void* result = await_move(NULL);
  CHECK_EQ(futex(other, FUTEX_UNLOCK_PI, 0, 0), 0);
  return result;
}

static void check_a_deadlock_is_refused(void) {
  int other = 0;
  pthread_t waiter;
  CHECK_EQ(futex(&lock, FUTEX_LOCK_PI, 0, 0), 0);
  CHECK_EQ(pthread_create(&waiter, NULL, hold_and_await_move, &other), 0);
  move(1);
  CHECK_ERRNO(futex(&other, FUTEX_LOCK_PI, 0, 0), EDEADLK);
  CHECK_EQ(futex(&lock, FUTEX_UNLOCK_PI, 0, 0), 0);
  CHECK_EQ(result_of(waiter), 0);
}

int main(void) {
  CHECK_ERRNO(futex(&lock, FUTEX_WAIT_REQUEUE_PI, 1, 0), EINVAL);
  CHECK_ERRNO(futex(&condition, FUTEX_CMP_REQUEUE_PI, 2, 0), EINVAL);
  CHECK_ERRNO(futex(&lock, FUTEX_CMP_REQUEUE_PI, 1, 0), EINVAL);
  check_signals();
  check_a_free_lock_is_taken_at_once();
  check_a_held_lock_is_handed_on();
  check_a_waiter_is_moved_to_its_own_lock_alone();
  check_a_lock_outlives_its_holder();
  check_a_deadlock_is_refused();
  check_a_lone_waiter_can_unlock_without_a_call();
  check_plain_calls_are_refused();
}

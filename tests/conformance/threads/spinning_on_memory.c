// A loop on an atomic ends when a sleeping thread, another spinning thread or a handler, even of CPU time, sets it.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

#include "check.h"

static int64_t start;
static atomic_int turn;

static void await_turn(int wanted) {
  while (turn != wanted) {
  }
}

static void* take_turns(void* unused) {
  const struct timespec deadline = timespec_of(start + 20 * MS);
  CHECK_EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL), 0);
  turn = 1;
  await_turn(3);
  turn = 4;
  return unused;
}

static void on_alarm(int signal) { turn = signal == SIGALRM ? 2 : 0; }

int main(void) {
  // Unless computing is free, a thread that spins keeps the core until its slice is over.
  const int64_t slice = computing_is_free() ? 0 : 3 * MS;
  signal(SIGALRM, on_alarm);
  start = now_ns();
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, take_turns, NULL), 0);
  await_turn(1);
  CHECK(now_ns() - start >= 20 * MS && now_ns() - start < 20 * MS + slice + slack_ns());
  start = now_ns();
  ualarm(10000, 0);
  await_turn(2);
  CHECK(now_ns() - start >= 10 * MS && now_ns() - start < 10 * MS + slice + slack_ns());
  turn = 3;
  await_turn(4);
  CHECK_EQ(pthread_join(thread, NULL), 0);
  signal(SIGPROF, on_alarm);
  CHECK_EQ(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 5000}}, NULL), 0);
  await_turn(0);
}

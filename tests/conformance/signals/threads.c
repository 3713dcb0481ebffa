// A process's signal goes to a thread that does not block it, and a thread's to that thread.
#include <pthread.h>
#include <signal.h>

#include "check.h"

static _Atomic pid_t taker;

static void note(int signal) { taker = signal == SIGUSR1 ? gettid() : -1; }

static void* take_signals(void* unused) {
  sigset_t set = only(SIGUSR1);
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
  for (;;) {
    pause();
  }
  return unused;
}

static pid_t await_taker(void) {
  while (taker == 0) {
    sleep_ms(1);
  }
  pid_t result = taker;
  taker = 0;
  return result;
}

int main(void) {
  sigset_t set = only(SIGUSR1);
  signal(SIGUSR1, note);
  pthread_sigmask(SIG_BLOCK, &set, NULL);
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, take_signals, NULL), 0);
  for (int round = 0; round < 2; ++round) {
    CHECK_EQ(kill(getpid(), SIGUSR1), 0);
    pid_t took = await_taker();
    CHECK(took != gettid());
  }
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
  CHECK_EQ(kill(getpid(), SIGUSR1), 0);
  CHECK_EQ(await_taker(), gettid());
  CHECK_EQ(pthread_kill(thread, SIGUSR1), 0);
  CHECK(await_taker() != gettid());
}

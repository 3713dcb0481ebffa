// A process's state is that of its main thread, which keeps its id after it has ended.
#include <pthread.h>

#include "sleepers.h"

static pthread_barrier_t looked;

static void await_own_state(char letter) {
  for (const int64_t limit = now_ns() + 20 * MS + slack_ns(); strrchr(text_of("/proc/self/stat"), ')')[2] != letter;) {
    CHECK(now_ns() < limit);
    sleep_ms(1);
  }
}

static void* look(void* unused) {
  (void)unused;
  await_own_state('S');
  pthread_barrier_wait(&looked);
  await_own_state('Z');
  CHECK_EQ(tgkill(getpid(), getpid(), 0), 0);
  _exit(0);
}

int main(void) {
  pthread_t thread;
  pthread_barrier_init(&looked, NULL, 2);
  CHECK_EQ(pthread_create(&thread, NULL, look, NULL), 0);
  pthread_barrier_wait(&looked);
  pthread_exit(NULL);
}

// Processes on several cores that take turns at one mutex need as long as they hold it in all.
// guest-only: it needs four cores to itself
// guest-options: --cpu modelled --cores 4

#include <pthread.h>
#include <sys/mman.h>

#include "check.h"

enum { kWorkers = 4, kTurns = 100, kHeld = 20000 };

static void compute(int rounds) {
  for (uint64_t value = 1; rounds > 0; --rounds) {
    value = value * 6364136223846793005 + 1;
    __asm__ volatile("" : "+r"(value));
  }
}

int main(void) {
  pthread_mutex_t* lock = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(lock, &shared);
  int64_t began = now_ns();
  compute(kWorkers * kTurns * kHeld);
  const int64_t held = now_ns() - began;
  began = now_ns();
  for (int worker = 0; worker < kWorkers; ++worker) {
    if (fork() == 0) {
      for (int turn = 0; turn < kTurns; ++turn) {
        pthread_mutex_lock(lock);
        compute(kHeld);
        pthread_mutex_unlock(lock);
        getppid();
      }
      _exit(0);
    }
  }
  while (wait(NULL) > 0) {
  }
  CHECK(4 * (now_ns() - began) > 3 * held);
  return 0;
}

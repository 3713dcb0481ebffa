// guest-only: on Linux the wait may not have begun when the page goes
// A wait on a futex times out even if its page is unmapped meanwhile, and the thread can then wait on another.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "check.h"

static int* shared;
static int command;

static void* wait_twice(void* unused) {
  static int own, target;
  const int64_t from = command == FUTEX_WAIT ? 0 : command == FUTEX_LOCK_PI ? clock_ns(CLOCK_REALTIME) : now_ns();
  const struct timespec deadline = timespec_of(from + 20 * MS), patience = timespec_of(MS);
  CHECK_ERRNO(syscall(SYS_futex, shared, command, *shared, &deadline, &target, FUTEX_BITSET_MATCH_ANY), ETIMEDOUT);
  CHECK_ERRNO(syscall(SYS_futex, &own, FUTEX_WAIT_PRIVATE, 0, &patience), ETIMEDOUT);
  return unused;
}

int main(void) {
  const int commands[] = {FUTEX_WAIT, FUTEX_WAIT_BITSET, FUTEX_LOCK_PI, FUTEX_WAIT_REQUEUE_PI};
  for (size_t index = 0; index < sizeof commands / sizeof *commands; ++index) {
    command = commands[index];
    shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    *shared = gettid();
    pthread_t thread;
    CHECK_EQ(pthread_create(&thread, NULL, wait_twice, NULL), 0);
    sleep_ms(5);
    CHECK_EQ(munmap(shared, 4096), 0);
    CHECK_EQ(pthread_join(thread, NULL), 0);
  }
}

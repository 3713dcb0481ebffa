"""Under `cpu: measured`, a lock holds up other cores, though no call comes between taking and releasing it."""

import pytest

from support.small_programs import compile_c

# It counts what happened and times nothing, since real time varies with the host's load. Nobody waits for the
# lock, or the count would depend on whether a waiter woke before the holder came back for it.
SOURCE = """
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static struct { pthread_mutex_t lock; _Atomic int ready, found_held; } *common;
static void* work(void* unused) {
  for (++common->ready; common->ready < 4;) usleep(100);
  for (int turn = 0; turn < 500; ++turn) {
    const int is_held = pthread_mutex_trylock(&common->lock) != 0;
    for (unsigned long step = 0, value = 1; step < 50000; ++step) { value = value * value + 1; asm volatile("" : "+r"(value)); }
    is_held ? ++common->found_held : pthread_mutex_unlock(&common->lock);
    getppid();
  }
  return 0;
}
int main(void) {
  common = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&common->lock, &shared);
  pthread_t threads[4];
  for (int each = 0; each < 4; ++each) {
    if (THREADS) pthread_create(threads + each, 0, work, 0);
    else if (fork() == 0) work(0), _exit(0);
  }
  for (int each = 0; each < 4; ++each) THREADS ? pthread_join(threads[each], 0) : wait(0);
  printf("%d\\n", common->found_held);
}
"""


@pytest.mark.parametrize("threads", [1, 0], ids=["threads", "processes"])
def test_a_busy_lock_is_often_found_held(simclock, threads):
    guest = {"run": compile_c(simclock, SOURCE, f"-DTHREADS={threads}"), "cpu": {"model": "measured", "cores": 4}}
    # Three turns in four should.
    assert int(simclock.run({"duration": "60s", "guests": {"a": guest}}).stdout("a")) > 4 * 500 / 4

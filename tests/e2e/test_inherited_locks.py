"""Priority-inheritance locks across a restore."""

from small_programs import compile_c

# Each holder ends with the lock, which is on no robust list.
HEIRS = """
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int lock;
static void* hold(void* turn) {
  long result = syscall(SYS_futex, &lock, FUTEX_LOCK_PI_PRIVATE, 0, 0, 0, 0);
  printf("%ld %ld %d\\n", (long)turn, result, (lock & FUTEX_OWNER_DIED) != 0);
  usleep(turn == 0 ? 900000 : 1000);
  return 0;
}
int main(void) {
  pthread_t thread;
  for (long turn = 0; turn < 3; ++turn, usleep(1000)) pthread_create(&thread, 0, hold, (void*)turn);
  pthread_join(thread, 0);
}"""


def test_waiters_that_were_restored_inherit_the_lock_of_a_holder_that_ends(simclock):
    scenario = {"duration": "2s", "guests": {"a": {"run": compile_c(simclock, HEIRS), "expect": 0}}}
    plain = simclock.run(scenario)
    assert plain.stdout("a").splitlines() == ["0 0 0", "1 0 1", "2 0 1"]
    simclock.check_crash_changes_nothing(scenario, plain)

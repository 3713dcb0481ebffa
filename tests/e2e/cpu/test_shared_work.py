"""The price of pages and locks that processes or cores share."""


import pytest

from support.held_locks import NOPS, share_of_held_time
from support.memory_work import seconds_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_a_child_has_faults_of_its_own_on_a_file_on_the_disk(simclock):
    start = """
      static char page[4096] = {1};
      const int file = open("data", O_RDWR | O_CREAT, 0600);
      for (int each = 0; each < 500; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 500 * 4096, PROT_READ, MAP_SHARED, file, 0);
      #define USE_ALL for (int each = 0; each < 500; ++each) mapped[each * 4096]
      USE_ALL;
      if (fork() != 0) return wait(0) < 0;
      for (volatile int step = 0; step < 3000000; ++step) {}
    """
    first, again = (seconds_of(simclock, start + end) for end in ("TIME(USE_ALL);", "USE_ALL; TIME(USE_ALL);"))
    assert (first - again) * 1e9 / 500 > 200


def share_of_bare_lock(simclock, each_round, forks):
    take = f"for (long round = 0; __sync_lock_test_and_set(&locks->mutex.__align, 1);) {{ {each_round} }}"
    lock = f"\n#define pthread_spin_lock(lock) ({{ {take} }})"
    unlock = "\n#define pthread_spin_unlock(lock) __sync_lock_release(&locks->mutex.__align)"
    return share_of_held_time(simclock, NOPS + lock + unlock, spins=1, forks=forks, calls=1)


@pytest.mark.parametrize("forks", [0, 1], ids=["threads", "processes"])
def test_cores_take_as_long_as_they_hold_a_lock_that_they_await_without_pause(simclock, forks):
    assert share_of_bare_lock(simclock, "", forks) > 0.9


@pytest.mark.parametrize("forks", [0, 1], ids=["threads", "processes"])
@pytest.mark.parametrize("place", ["r", "m"], ids=["in a register", "in memory"])
def test_cores_take_as_long_as_they_hold_a_lock_whose_waiters_count_their_rounds(simclock, place, forks):
    assert share_of_bare_lock(simclock, f'asm volatile("incq %0" : "+{place}"(round));', forks) > 0.9

"""Under `cpu: modelled`, a lock that is held only for a moment still lets one core through at a time."""

import pytest

from support.held_locks import CHAIN, NOPS, share_of_held_time
from support.small_programs import compile_c
from support.timed_work import START


@pytest.mark.parametrize(
    "spins, forks",
    [(0, 0), (1, 0), (1, 1)],
    ids=["mutex", "spin lock", "between processes"],
)
def test_cores_take_as_long_as_they_hold_a_lock(simclock, spins, forks):
    assert share_of_held_time(simclock, NOPS, spins, forks, calls=1) > 0.9


def test_waiting_for_a_spin_lock_does_not_thin_the_correction_of_its_hold(simclock):
    assert share_of_held_time(simclock, CHAIN, spins=1, forks=0, calls=0) > 0.8


def test_a_lock_that_is_held_for_long_keeps_bursts_long(simclock):
    """Usual bursts meet such a lock as often as brief ones would, at a fiftieth of the real time."""
    source = f"""
    static int taken = 1;
    static void* work(void* unused) {{
      for (int turn = 0; turn < 2000; ++turn) {{
        for (int spin = 0; spin < 100 && *(volatile int*)&taken; ++spin) asm volatile("pause");
        for (int piece = 0; piece < 80; ++piece) {NOPS}
      }}
    }}
    int main(void) {{
      pthread_t other;
      TIME(pthread_create(&other, 0, work, 0); work(0); pthread_join(other, 0));
    }}"""
    program = compile_c(simclock, START + source, "-w")
    run = simclock.run({"duration": "30s", "guests": {"a": {"run": program, "cpu": {"cores": 2}}}})
    # Brief bursts throughout would make 40 for each microsecond.
    assert run.chores("a")["interruptions"] < 15 * float(run.stdout("a")) * 1e6

"""Under `cpu: modelled`, a lock that is held only for a moment still lets one core through at a time."""

import pytest

from support.held_locks import CHAIN, NOPS, share_of_held_time


@pytest.mark.parametrize(
    "spins, forks",
    [(0, 0), (1, 0), (1, 1)],
    ids=["mutex", "spin lock", "between processes"],
)
def test_cores_take_as_long_as_they_hold_a_lock(simclock, spins, forks):
    assert share_of_held_time(simclock, NOPS, spins, forks, calls=1) > 0.9


def test_waiting_for_a_spin_lock_does_not_thin_the_correction_of_its_hold(simclock):
    assert share_of_held_time(simclock, CHAIN, spins=1, forks=0, calls=0) > 0.8

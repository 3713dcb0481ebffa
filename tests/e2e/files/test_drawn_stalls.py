"""Drawn calls and endings while the disk stalls, beside Linux in a VM. DRAWN_SEEDS asks for more seeds."""

import os
import random

import pytest

from support.open_bugs import beside_linux
from support.stalls import CALLS, ENDINGS, is_comparable, seen_by, stalls, trial

pytestmark = pytest.mark.usefixtures("vm_kernel")
# On ext4 these wait for others' commits, or write others' pages.
OF_THE_WHOLE_DISK = ["sync"]


def draw(chance):
    """Each call has its own file, since a process guest lacks the lock of the test below."""
    ending = chance.choice(ENDINGS)
    calls = [call for call in CALLS if is_comparable(ending, call) and call not in OF_THE_WHOLE_DISK]
    return trial(ending, *([chance.choice(calls), file] for file in range(chance.randint(2, 4))))


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWN_SEEDS", 2))))
def test_a_process_is_held_when_linux_holds_it(simclock, seed):
    chance = random.Random(seed)
    trials = [draw(chance) for _ in range(15)]
    run = simclock.run(stalls(trials))
    for each, ours, linux in zip(trials, seen_by(run, "process"), seen_by(run, "vm"), strict=True):
        assert ours == linux, each


@beside_linux("a call that waits for the disk does not lock its file")
def test_a_cached_write_waits_behind_a_direct_read_of_its_file(simclock, kind):
    run = simclock.run(stalls([trial("handled", "direct-read", "write")], [kind]))
    assert seen_by(run, kind)[0]["returned"] == {"0": 13, "1": 13}

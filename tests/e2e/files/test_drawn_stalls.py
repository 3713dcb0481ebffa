"""Drawn calls and endings while the disk stalls, beside Linux in a VM. DRAWN_SEEDS asks for more seeds."""

import os
import random

import pytest

from support.stalls import CALLS, ENDINGS, is_comparable, seen_by, stalls, trial

pytestmark = pytest.mark.usefixtures("vm_kernel")
# On ext4 these wait for others' commits, or write others' pages.
OF_THE_WHOLE_DISK = ["sync"]


def draw(chance):
    """Each call has its own file, since Linux submits a request only once its call has the file's lock."""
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


def test_changes_to_a_file_wait_behind_a_call_that_has_its_lock(simclock):
    pairs = [
        (holder, change)
        for holder in ["direct-read", "direct-write", "cold-write", "truncate", "punch", "cold-read"]
        for change in ["write", "reserve", "shorten", "read"]
    ]
    run = simclock.run(stalls([trial("handled", *pair) for pair in pairs]))
    ours, linux = (dict(zip(pairs, seen_by(run, kind), strict=True)) for kind in ("process", "vm"))
    assert ours["direct-read", "write"]["returned"] == {"0": 13, "1": 13}
    assert ours == linux

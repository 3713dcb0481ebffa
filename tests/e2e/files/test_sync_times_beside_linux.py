"""What each way of making a write durable costs, by arithmetic, in both kinds of guest."""

import pytest
from pytest import approx

from support.open_bugs import output_of
from support.python_guests import BOTH_KINDS, answer_to, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

TIMING = """
page = mmap.mmap(-1, 4096)
def time_each(act):
    act(0)
    began = time.monotonic()
    for turn in range(1, 9):
        act(turn)
    print((time.monotonic() - began) / 8)
"""


def times_of(simclock, kind, script, **keys):
    guest = {"kind": kind, "cpu": "free", "run": python(TIMING + script), **keys}
    return [*map(float, output_of(simclock, guest).split())]


@BOTH_KINDS
def test_a_direct_synchronous_write_takes_one_flush(simclock, kind):
    script = """
uncached_file(2048)
for path in "data", "/dev/sdb":
    for flags, of_call, bytes in (os.O_DSYNC, 0, page), (0, os.RWF_DSYNC, page), (os.O_DSYNC, 0, mmap.mmap(-1, 1 << 19)):
        file = os.open(path, os.O_WRONLY | os.O_DIRECT | flags)
        time_each(lambda turn: os.pwritev(file, [bytes], turn * len(bytes), of_call))
"""
    disk = {"fsync": "50ms", "spread": 0}
    times = times_of(simclock, kind, script, disk=disk, disks={"raw": {"device": "/dev/sdb", **disk}})
    assert times == approx([0.05] * 6, abs=0.001)


@BOTH_KINDS
def test_a_commit_on_a_hard_disk_seeks_to_the_journal_and_an_empty_one_is_not_made(simclock, kind):
    script = """
log, folder = os.open("log", os.O_WRONLY | os.O_CREAT), os.open(".", os.O_RDONLY)
time_each(lambda turn: (os.write(log, page), os.fdatasync(log)))
time_each(lambda turn: (os.pwrite(log, page, turn * 4096), os.fdatasync(log)))
time_each(lambda turn: os.fsync(folder))
"""
    seek, flush = 0.01156, 0.00833
    times = times_of(simclock, kind, script, disk={"like": "hdd", "spread": 0})
    assert times == approx([2 * seek + flush, flush, 0], abs=0.001)


@BOTH_KINDS
def test_the_second_of_two_appended_logs_has_a_commit_of_its_own(simclock, kind):
    script = """
logs = [os.open(name, os.O_WRONLY | os.O_CREAT) for name in "ab"]
time_each(lambda turn: ([os.write(log, page) for log in logs], [*map(os.fdatasync, logs)]))
"""
    seek, flush = 0.01156, 0.00833
    times = times_of(simclock, kind, script, disk={"like": "hdd", "spread": 0})
    assert times == approx([2 * (2 * seek + flush)], abs=0.002)


@BOTH_KINDS
def test_a_stalled_disk_holds_up_a_program_that_never_syncs(simclock, vm_kernel, kind):
    script = """
longest, file = 0, os.open("log", os.O_WRONLY | os.O_CREAT)
for _ in range(200):
    began = time.monotonic()
    os.write(file, b"x" * 4096)
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.1)
print(longest > 1)
"""
    stall = {"at": "1s", "guest": "a", "set": {"disk": {"latency": "30s"}}, "for": "20s"}
    assert answer_to(simclock, kind, script, duration="200s", events=[stall]) == "True"

"""What a power loss leaves of an `fallocate` through a descriptor that syncs its writes."""

import pytest

from support.python_guests import python

SCRIPT = """
if not os.path.exists("log"):
    log = os.open("log", os.O_CREAT | os.O_WRONLY)
    os.write(log, b"o" * 16384), os.sync()
    os.pwrite(log, b"unsynced", 12288), os.mkdir("earlier")
    print(libc.fallocate(os.open("log", os.O_WRONLY | {flags}), {mode}, ctypes.c_long({start}), ctypes.c_long({size})))
    os.mkdir("later"), sys.stdout.flush(), time.sleep(9)
left = open("log", "rb").read()
print(len(left), left.count(b"o"), os.stat("log").st_blocks, sorted(os.listdir()))
"""
KEEP_SIZE, HOLE, ZERO = 1, 3, 16


@pytest.mark.parametrize(
    "flags, mode, start, size",
    [
        ("os.O_SYNC", 0, 0, 65536),
        ("os.O_DSYNC", KEEP_SIZE, 0, 65536),
        ("os.O_DSYNC", 0, 0, 4096),
        ("os.O_DSYNC", ZERO, 100, 5000),
        ("os.O_DSYNC", ZERO, 0, 8192),
        ("os.O_DSYNC", HOLE, 0, 8192),
        ("0", 0, 0, 65536),
    ],
)
def test_it_is_committed_where_ext4_commits_it(simclock, vm_kernel, flags, mode, start, size):
    run = python("import sys" + SCRIPT.format(flags=flags, mode=mode, start=start, size=size))
    guests = {kind: {"kind": kind, "cpu": "free", "run": run} for kind in ("vm", "process")}
    events = [{"at": "1s", "kill": list(guests), "for": "1s"}]
    run = simclock.run({"duration": "9s", "guests": guests, "events": events})
    assert run.stdout("process") == run.stdout("vm")

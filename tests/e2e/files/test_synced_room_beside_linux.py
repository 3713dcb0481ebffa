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


def test_it_journals_a_size_that_covers_it_behind_an_unsynced_append(simclock, vm_kernel):
    script = """
calls = [(mode, *span) for mode in (0, 1, 3, 16, 17) for span in [(0, 9000), (0, 20000), (24576, 4096), (30000, 9000)]]
if not os.listdir():
    files = [os.open(str(call), os.O_CREAT | os.O_WRONLY) for call in calls]
    [os.write(file, b"o" * 16384) for file in files], os.sync()
    for file, (mode, start, size) in zip(files, calls):
        os.write(file, b"n" * 15000)
        assert libc.fallocate(file, mode, ctypes.c_long(start), ctypes.c_long(size)) == 0
    os.fsync(os.open(".", os.O_RDONLY)), time.sleep(9)
for call in calls:
    print(call, len(left := open(str(call), "rb").read()), left.count(b"o"), left.count(b"n"))
"""
    guests = {kind: {"kind": kind, "cpu": "free", "run": python(script)} for kind in ("vm", "process")}
    events = [{"at": "1s", "kill": list(guests), "for": "1s"}]
    run = simclock.run({"duration": "9s", "guests": guests, "events": events})
    assert "(0, 0, 20000) 20000 16384 0" in run.stdout("vm")
    assert run.stdout("process") == run.stdout("vm")

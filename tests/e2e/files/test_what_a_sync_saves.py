"""What one file's sync saves of others, beside Linux's own ext4 in a VM."""

import json
import os
import shutil
import textwrap

import pytest

from support.harness import PROGRAMS

KINDS = ["vm", "process"]
BOOTS = int(os.environ.get("DRAWN_POWER_LOSSES", 5))


def test_drawn_syncs_save_what_those_of_ext4_save(simclock):
    shutil.copy(PROGRAMS / "files/drawn_syncs.py", simclock.folder)
    guest = {"count": 4, "run": "./drawn_syncs.py {{index}}", "cpu": "free", "expect": "any"}
    guest["disk"] = {"bandwidth": "20MBps"}
    events = [{"at": f"{1.5 * (boot + 1)}s", "kill": "g", "for": "100ms"} for boot in range(BOOTS)]
    scenarios = [
        {"duration": f"{1.5 * BOOTS + 1.4}s", "guests": {"g": {**guest, "kind": kind}}, "events": events}
        for kind in KINDS
    ]
    runs = [simclock.start(scenario, cores=2) for scenario in scenarios]
    for index in range(4):
        linux, ours = (
            [*map(json.loads, run.wait(timeout=60 * BOOTS).stdout(f"g{index}").splitlines())] for run in runs
        )
        for boot in range(BOOTS):
            assert ours[2 * boot + 1] == linux[2 * boot + 1], (boot, linux[2 * boot])


PRELUDE = """
import ctypes, mmap, os, sys, threading, time
def put(name, data, flags=0):
    fd = os.open(name, os.O_RDWR | os.O_CREAT | flags)
    aligned = mmap.mmap(-1, len(data))
    aligned.write(data)
    os.write(fd, aligned)
    return fd
def write_range(fd, length, flags):
    assert ctypes.CDLL(None).sync_file_range(fd, ctypes.c_long(0), ctypes.c_long(length), flags) == 0
OLD, NEW, BULK = b"old".ljust(4096), b"new".ljust(4096), bytes(16 << 20)
if os.path.exists("data"):
    print(open("data").read(3))
    sys.exit()
data, log = put("data", OLD), put("log", OLD)
os.sync()
"""
COMMIT = 'os.fsync(os.open(".", 0))'
FLUSH = 'os.fdatasync(put("log", NEW))'
REPLACE = 'put("next", NEW); os.rename("next", "data")'
SLOW_SYNC = 'put("bulk", BULK); threading.Thread(target=os.sync).start(); time.sleep(0.01)'


def left_by(simclock, steps, *events):
    """The kill comes as soon as the steps are over."""
    source = PRELUDE + textwrap.dedent(steps) + '\nprint("over", flush=True); time.sleep(99)'
    guest = {"run": ["python3", "-c", source], "cpu": "free", "disk": {"bandwidth": "4MBps"}, "expect": "any"}
    kill = {"when": {"printed": "over", "by": "a"}, "kill": "a", "for": "1s"}
    return simclock.run({"duration": "30s", "guests": {"a": guest}, "events": [*events, kill]}).stdout("a").split()[1:]


@pytest.mark.parametrize(
    "steps, left",
    [
        (f'put("next", NEW); {SLOW_SYNC}; os.rename("next", "data"); {COMMIT}', "new"),
        (f'put("data", NEW, os.O_DIRECT); {SLOW_SYNC}; {COMMIT}', "new"),
        (f'put("data", NEW, os.O_DIRECT); put("data", b"bad"); {COMMIT}', "new"),
        (f'put("data", NEW, os.O_DIRECT); os.close(data); os.unlink("data"); os.close(5); {FLUSH}', "new"),
        (f'write_range(put("next", NEW + BULK), 0, 2); os.rename("next", "data"); {COMMIT}', "new"),
        (f'write_range(put("data", NEW + BULK), 4096, 7); write_range(data, 0, 2); {COMMIT}', "new"),
        (f'write_range(put("data", NEW + BULK), 0, 2); write_range(data, 4096, 4); {FLUSH}', "new"),
        (f'put("data", NEW); {COMMIT}; write_range(data, 0, 7); {COMMIT}', "new"),
        (f'os.ftruncate(data, 0); put("data", NEW); {COMMIT}; write_range(data, 0, 7); {COMMIT}', "new"),
        (f'rewritten = put("data", NEW, os.O_TRUNC); {COMMIT}; os.close(rewritten); {COMMIT}', "new"),
        (f"{REPLACE}; {FLUSH}", "old"),
        (f"time.sleep(6); {REPLACE}; {FLUSH}", "old"),
        (f"{REPLACE}; time.sleep(6); {FLUSH}", "new"),
        (f'os.mkdir("earlier"); time.sleep(6); {REPLACE}; {FLUSH}', "old"),
    ],
)
def test_a_sync_saves_what_ext4_would_have_on_its_disk_by_then(simclock, steps, left):
    assert left_by(simclock, steps) == [left]


@pytest.mark.parametrize("name, flags, then", [("data", "os.O_DIRECT", ""), ("next", 0, 'os.rename("next", "data")')])
def test_a_failed_sync_takes_nothing_from_the_next(simclock, name, flags, then):
    steps = f"""
        changed = put("{name}", NEW, {flags})
        time.sleep(2)
        assert ctypes.CDLL(None).fsync(changed) == -1
        time.sleep(2)
        {then}
        {COMMIT}
    """
    assert left_by(simclock, steps, {"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "2s"}) == [
        "new"
    ]

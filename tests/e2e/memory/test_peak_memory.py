"""`peak_memory_bytes` in usage.json, against what guests are known to hold."""

import json
import signal

import pytest

from support.harness import wait_for

MB = 10**6
HOLD = """
import mmap, os, sys, time
how = sys.argv[1]
if how == "map":
    file = open("/var/tmp/db", "w+b")
    file.truncate(1 << 40)
    mapped = mmap.mmap(file.fileno(), 1 << 40)
if how == "child" and os.fork():
    # The process that wakes most often stays in the worker.
    while True:
        time.sleep(0.001)
held = bytearray(b"x") * 150_000_000
if how in ("shared", "copied"):
    for _ in range(3):
        if os.fork() == 0:
            break
    time.sleep(0.1)
    if how == "copied":
        held[::4096] = bytes(len(held[::4096]))
print("holding", flush=True)
while True:
    time.sleep(0.1)
"""


def peak_of(simclock, how, least, **keys):
    guest = {"run": ["/usr/bin/python3", "-c", HOLD, how], "cpu": "free", **keys}
    run = simclock.start({"duration": "10000h", "guests": {"g": guest}}, cores=1)
    output = run.dir / "guests/g/stdout"
    wait_for(lambda: output.exists() and output.read_text().count("holding") >= least, "the guest's memory")
    seen = run.progress[-1]["wall_seconds"]
    wait_for(lambda: run.progress[-1]["wall_seconds"] > seen + 2, "reports of memory")
    run.process.send_signal(signal.SIGINT)
    run.wait(None)
    (host,) = json.loads((run.dir / "usage.json").read_text())["hosts"]
    return host["peak_memory_bytes"] / MB


@pytest.mark.parametrize("how, keys", [("map", {}), ("child", {}), ("plain", {"isolate": True})])
def test_a_process_outside_its_worker_counts(simclock, how, keys):
    assert 150 < peak_of(simclock, how, 1, **keys) < 450


def test_pages_that_forks_share_count_once_until_they_are_written(simclock):
    assert 150 < peak_of(simclock, "shared", 4) < 450
    assert 600 < peak_of(simclock, "copied", 4)


def test_a_vm_counts(simclock):
    assert 150 < peak_of(simclock, "plain", 1, kind="vm") < 600

"""Guests that measure their own disk."""

import json
import textwrap

MB = 1 << 20
VOLUME = {"latency": "600us", "iops": 3000, "bandwidth": "125MBps", "fsync": "2ms"}
PRELUDE = """
import ctypes, json, mmap, os, random, threading, time
MB = 1 << 20
WAIT_BEFORE, WRITE, WAIT_AFTER = 1, 2, 4
def timed(action, *arguments):
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start
def new(name, megabytes=0):
    '''It is on the disk, and not in the cache.'''
    fd = os.open(name, os.O_RDWR | os.O_CREAT)
    for _ in range(megabytes):
        os.write(fd, b"x" * MB)
    os.fsync(fd)
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    return fd
def sync_range(fd, offset, length, flags):
    assert ctypes.CDLL(None).sync_file_range(fd, ctypes.c_long(offset), ctypes.c_long(length), flags) == 0
def report(*figures):
    print(json.dumps(figures), flush=True)
"""


def scenario_of(script, **settings):
    guest = {"run": ["python3", "-c", PRELUDE + textwrap.dedent(script)], "cpu": "free", **settings}
    return {"duration": "200s", "guests": {"a": guest}}


def figures_of(simclock, script, **settings):
    return json.loads(simclock.run(scenario_of(script, **settings)).stdout("a"))

"""Python scripts as guests of both kinds."""


import pytest

from support.open_bugs import output_of

BOTH_KINDS = pytest.mark.parametrize("kind", ["vm", "process"])

PRELUDE = """
import ctypes, errno, mmap, os, select, time
libc = ctypes.CDLL(None)
IN_MODIFY, IN_CLOSE_WRITE = 2, 8
POPULATE_READ, POPULATE_WRITE = 22, 23

def uncached_file(pages=1):
    file = os.open("data", os.O_RDWR | os.O_CREAT)
    os.write(file, b"x" * 4096 * pages)
    os.fsync(file)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    return file

def watch(mask):
    events = libc.inotify_init()
    assert libc.inotify_add_watch(events, b".", mask) > 0
    return events
"""


def python(script):
    return ["/usr/bin/python3", "-c", PRELUDE + script]


def answer_to(simclock, kind, script, **scenario):
    return output_of(simclock, {"kind": kind, "cpu": "free", "run": python(script)}, **scenario)

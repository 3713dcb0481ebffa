"""A mapped file is held in the host's memory. It leaves once it is no longer mapped, and counts while it is there."""

import contextlib
import json
import os
from pathlib import Path

import pytest

from support.harness import family_of, wait_for
from support.vm_harness import python

MIB = 1 << 20
START = """
import mmap
fd = os.open("/tmp/file", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 10 << 30)
def fill():
    for mebibyte in range(64): os.pwrite(fd, b"x" * (1 << 20), mebibyte << 20)
"""
END = """
print("done")
time.sleep(100)
assert all(os.pread(fd, 1 << 20, mebibyte << 20) == b"x" * (1 << 20) for mebibyte in range(64))
"""


def bytes_in_memory(run):
    files = {}
    for pid in family_of(run.process.pid):
        for link in Path(f"/proc/{pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if "memfd:guest-file" in os.readlink(link):
                    files[link.stat().st_ino] = link.stat().st_blocks * 512
    return sum(files.values())


@pytest.mark.parametrize(
    "steps, seconds, is_held",
    [
        ("mmap.mmap(fd, 4096).close(); fill()", 1, False),
        ("fill(); mmap.mmap(fd, 4096).close()", 1, True),
        ("fill(); mmap.mmap(fd, 4096).close()", 10, False),
        ("view = mmap.mmap(fd, 4096); time.sleep(5); fill()", 10, True),
    ],
    ids=["written later", "lately mapped", "left alone", "still mapped"],
)
def test_a_file_is_in_memory_only_while_that_pays(simclock, steps, seconds, is_held):
    guests = {"a": python(START + steps + END, "process", cpu="free"), "ticker": {"run": "sleep 50"}}
    with simclock.held_at(seconds):
        run = simclock.start({"duration": "200s", "guests": guests}, cores=1)
        wait_for(lambda: any(line["virtual_ns"] >= 0.99e9 * seconds for line in run.progress), "the guest to be done")
        held = bytes_in_memory(run)
    assert held >= 64 * MIB if is_held else held < MIB
    [host] = json.loads((run.wait().dir / "usage.json").read_text())["hosts"]
    assert host["peak_memory_bytes"] > 64 * MIB or not is_held

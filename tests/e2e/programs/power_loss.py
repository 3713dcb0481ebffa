#!/usr/bin/python3
"""At the first boot, changes files in every way and waits to lose power. At the next, prints what is left, as JSON."""

import json
import mmap
import os
import time
from pathlib import Path


def write(name, text, flags=0, offset=0, sync=False):
    fd = os.open(name, os.O_RDWR | os.O_CREAT | flags, 0o644)
    os.pwrite(fd, text.encode(), offset)
    if sync:
        os.fsync(fd)
    return fd


def change_files():
    for name in ["appended", "overwritten", "truncated", "deleted", "renamed", "replaced", "mapped", "chmodded", "big"]:
        write(name, "old")
    write("big", "x" * 100_000)
    write("cut", "old")
    os.sync()

    write("appended", "+synced", os.O_APPEND, sync=True)
    write("appended", "+lost", os.O_APPEND)
    write("overwritten", "new")
    write("given", "new")
    write("o_sync", "new", os.O_SYNC)
    write("never_synced", "new")
    write("/dev/shm/in_memory", "new", sync=True)
    os.truncate("cut", 1)
    write("cut", "+lost", os.O_APPEND)
    mapping = mmap.mmap(write("mapped", ""), 0)
    mapping[0:1] = b"S"
    mapping.flush()
    mapping[1:2] = b"L"
    write("temporary", "new", sync=True)
    os.rename("temporary", "replaced")
    os.fsync(os.open(".", os.O_RDONLY))

    # No sync ends after this.
    os.truncate("truncated", 0)
    os.truncate("big", 10)
    write("big", "y" * 200_000)
    os.unlink("deleted")
    os.rename("renamed", "renamed_to")
    os.chmod("chmodded", 0o600)
    os.mkdir("folder")
    write("folder/file", "new")
    slow = write("overwritten", "z" * 50_000_000)
    os.fsync(slow)
    print("the sync should have been cut short")
    time.sleep(1000)


if Path("appended").exists():
    left = {file.name: file.read_text() for file in [*Path().iterdir(), *Path("/dev/shm").iterdir()]}
    print(json.dumps({"files": left, "mode": os.stat("chmodded").st_mode & 0o777}))
else:
    change_files()

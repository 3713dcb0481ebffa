#!/usr/bin/python3
"""At each boot, prints what the power loss has left of the last one's folder, and draws changes and syncs in a new one.

Unlike those of drawn_changes.py, many of these syncs need no commit, and some begin while a slow one is under way.
"""

import contextlib
import ctypes
import json
import mmap
import os
import random
import sys
import threading
import time

NAMES = "abc"
SECTOR, PAGE = 512, 4096
PAGES = 4
SYNC_FILE_RANGE_ALL = 7
libc = ctypes.CDLL(None)


@contextlib.contextmanager
def opened(name, flags=os.O_RDWR):
    fd = os.open(name, flags, 0o644)
    yield fd
    os.close(fd)


def sectors_in(name):
    """As `cp` would find them."""
    with opened(name) as fd, contextlib.suppress(OSError):
        for at in range(0, os.fstat(fd).st_size, SECTOR):
            if os.lseek(fd, at, os.SEEK_DATA) == at and (byte := os.pread(fd, 1, at)[0]):
                yield at // SECTOR, byte


def write(name, byte, size, at, flags=0):
    data = mmap.mmap(-1, size)
    data.write(bytes([byte]) * size)
    with opened(name, os.O_RDWR | flags) as fd:
        os.pwrite(fd, data, at)


def sync(how, name):
    with opened(name, os.O_RDONLY) as fd:
        how(fd)


def write_early(fd):
    assert libc.sync_file_range(fd, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_ALL) == 0


def sync_an_overwrite(byte):
    write("log", byte, PAGE, 0)
    sync(os.fdatasync, "log")


def change(chance, byte):
    name, other = chance.sample(NAMES, 2)
    page, sector = chance.randrange(PAGES + 2) * PAGE, chance.randrange(8) * SECTOR
    changes = {
        "direct": lambda: write(name, byte, SECTOR, page % (PAGES * PAGE) + sector, os.O_DIRECT),
        "direct page": lambda: write(name, byte, PAGE, page, os.O_DIRECT),
        "early": lambda: (write(name, byte, PAGE, page), sync(write_early, name)),
        "fdatasync": lambda: (write(name, byte, PAGE, page), sync(os.fdatasync, name)),
        "O_DSYNC": lambda: write(name, byte, PAGE, page, os.O_DSYNC),
        "idle fdatasync": lambda: sync(os.fdatasync, name),
        "idle fsync": lambda: sync(os.fsync, name),
        "log": lambda: sync_an_overwrite(byte),
        "make": lambda: os.mknod(f"made{byte}"),
        "mode": lambda: os.chmod(name, 0o600 + byte),
        "replace": lambda: (write("new", byte, PAGES * PAGE, 0, os.O_CREAT), os.rename("new", name)),
        "rename": lambda: os.rename(name, other),
    }
    kind = chance.choice(sorted(changes))
    with contextlib.suppress(FileNotFoundError):
        changes[kind]()
        return [kind, name, other, page // PAGE, byte]


boot = len(os.listdir("."))
if boot > 0:
    os.chdir(str(boot - 1))
    print(json.dumps({n: [os.stat(n).st_mode, os.stat(n).st_size, *sectors_in(n)] for n in os.listdir(".")}))
    os.chdir("..")
os.mkdir(str(boot))
os.chdir(str(boot))
chance = random.Random(f"{sys.argv[1]} {boot}")
for name in [*NAMES, "log"]:
    write(name, 255, 2 * PAGE, 0, os.O_CREAT)
    os.truncate(name, PAGES * PAGE)
os.sync()
done = []
for byte in range(1, chance.randint(3, 12)):
    time.sleep(0.005)  # Each change has a tick of its own, and the writes that it starts end before the next.
    done.append(change(chance, byte))
time.sleep(0.005)
if boot % 3 == 2:
    write("new", 98, PAGE, 0, os.O_CREAT)
    write(f"/tmp/bulk{boot}", 1, 24 << 20, 0, os.O_CREAT)
    threading.Thread(target=os.sync).start()
    time.sleep(0.005)
    os.rename("new", "log")
    sync(os.fsync, ".")
else:
    sync_an_overwrite(99)  # A VM's disk has no cache to lose, so it is like ours only after a flush.
print(json.dumps([step for step in done if step]), flush=True)
time.sleep(99)

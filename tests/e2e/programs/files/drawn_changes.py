#!/usr/bin/python3
"""At each boot, prints what the power loss has left of the last one's folder, and makes drawn changes in a new one."""

import ctypes
import itertools
import json
import mmap
import os
import random
import sys
import time

NAMES = "abc"
PAGE = 4096
SYNC_FILE_RANGE_ALL = 7
libc = ctypes.CDLL(None)


def runs_in(name):
    with open(name, "rb") as file:
        return [(byte, len(list(run))) for byte, run in itertools.groupby(file.read())]


def through(name, flags, action):
    fd = os.open(name, flags)
    action(fd)
    os.close(fd)


def write_directly(fd, byte):
    page = mmap.mmap(-1, PAGE)
    page.write(byte * PAGE)
    os.pwrite(fd, page, -(-os.fstat(fd).st_size // PAGE) * PAGE)


def sync(fd):
    """It commits the journal, which takes a file with a change in it."""
    os.fchmod(fd, 0o644)
    os.fsync(fd)


def change(chance, byte):
    name, other = chance.sample(NAMES, 2)
    size, offset = (chance.choice([chance.randint(1, 100), chance.randint(1, 5 * PAGE)]) for _ in range(2))
    write = os.O_WRONLY | os.O_CREAT
    changes = {
        "append": lambda: through(name, write | os.O_APPEND, lambda fd: os.write(fd, byte * size)),
        "write": lambda: through(name, write, lambda fd: os.pwrite(fd, byte * size, offset)),
        "rewrite": lambda: through(name, write | os.O_TRUNC, lambda fd: os.write(fd, byte * size)),
        "replace": lambda: (through("new", write, lambda fd: os.write(fd, byte * size)), os.rename("new", name)),
        "rename": lambda: os.rename(name, other),
        "truncate": lambda: os.truncate(name, size),
        "unlink": lambda: os.unlink(name),
        "fsync": lambda: through(name, os.O_RDONLY, sync),
        "O_DSYNC": lambda: through(name, write | os.O_APPEND | os.O_DSYNC, lambda fd: os.write(fd, byte * size)),
        "sync the folder": lambda: through(".", os.O_RDONLY, os.fsync),
        "sync_file_range": lambda: through(
            name, os.O_RDONLY, lambda fd: libc.sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_ALL)
        ),
        "direct": lambda: through(name, write | os.O_DIRECT, lambda fd: write_directly(fd, byte)),
    }
    kind = chance.choice(sorted(changes))
    try:
        changes[kind]()
    except FileNotFoundError:
        return None
    return [kind, name, other, offset, size]


boot = len(os.listdir("."))
if boot > 0:
    os.chdir(str(boot - 1))
    print(json.dumps({"left": {name: runs_in(name) for name in sorted(os.listdir("."))}}))
    os.chdir("..")
os.mkdir(str(boot))
os.chdir(str(boot))
chance = random.Random(f"{sys.argv[1]} {boot}")
for name in NAMES[: chance.randint(1, 3)]:
    through(name, os.O_WRONLY | os.O_CREAT, lambda fd: os.write(fd, b"\xff" * chance.randint(1, 3 * PAGE)))
os.sync()
done = []
for version in range(1, chance.randint(3, 16)):
    time.sleep(0.003)  # Each change has a tick of its own, and the writes that it starts end before the next.
    done.append(change(chance, bytes([version])))
if boot % 2 == 0:
    time.sleep(0.003)
    through("other", os.O_WRONLY | os.O_CREAT, sync)
    done.append(["fsync"])
print(json.dumps({"done": [step for step in done if step]}), flush=True)
time.sleep(99)

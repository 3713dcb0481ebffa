"""Prints what its files hold, and then changes them at random. Each sector is filled with one number. Before a change it
prints what the file will hold, and after a sync that this is sure."""

import ctypes
import json
import mmap
import os
import random
import struct
import time

SECTOR, PAGE = 512, 8
ZERO_RANGE, PUNCH_HOLE = 0x10, 0x03
draw = random.Random(time.monotonic_ns())
files = {}


def say(word, name):
    print(json.dumps([word, name, files[name]]), flush=True)


def put(descriptor, first, marks):
    with mmap.mmap(-1, len(marks) * SECTOR) as aligned:
        aligned.write(b"".join(struct.pack("I", mark) * (SECTOR // 4) for mark in marks))
        os.pwrite(descriptor, aligned, first * SECTOR)


def announce(name, first, marks):
    files[name] += [0] * (first - len(files[name]))
    files[name][first : first + len(marks)] = marks
    say("may", name)


def change(name, descriptor):
    first, count, mark = draw.randrange(12) * PAGE, draw.randint(1, 4) * PAGE, draw.randrange(1, 10_000)
    step = draw.choice(["write", "write", "direct", "sync", "start", "wipe", "cut"])
    if step == "write":
        first, count = first + draw.randrange(PAGE), count - draw.randrange(PAGE)
        announce(name, first, [mark] * count)
        put(descriptor, first, [mark] * count)
    elif step == "direct":
        announce(name, first, [mark] * count)
        direct = os.open(name, os.O_WRONLY | os.O_DIRECT)
        put(direct, first, [mark] * count)
        os.close(direct)
    elif step == "sync":
        os.fdatasync(descriptor)
        say("sure", name)
    elif step == "start":
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    elif step == "wipe" and first + count <= len(files[name]):
        announce(name, first, [0] * count)
        place = ctypes.c_long(first * SECTOR), ctypes.c_long(count * SECTOR)
        assert ctypes.CDLL(None).fallocate(descriptor, draw.choice([ZERO_RANGE, PUNCH_HOLE]), *place) == 0
    elif step == "cut" and first < len(files[name]):
        del files[name][first:]
        say("may", name)
        os.ftruncate(descriptor, first * SECTOR)


descriptors = {name: os.open(name, os.O_RDWR | os.O_CREAT) for name in "abc"}
for name, descriptor in descriptors.items():
    words = memoryview(os.pread(descriptor, 1 << 20, 0)).cast("I")
    sectors = [set(words[at : at + SECTOR // 4]) for at in range(0, len(words), SECTOR // 4)]
    files[name] = [marks.pop() if len(marks) == 1 else -1 for marks in sectors]
    say("found", name)
os.sync()
while True:
    change(*draw.choice(list(descriptors.items())))

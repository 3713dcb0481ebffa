#!/usr/bin/python3
"""Uses a file at random through calls and mappings, on a failing disk. Prints all that it is told, and checks its holes."""

import ctypes
import errno
import mmap
import os
import random
import sys
import time

PAGE, PAGES = 4096, 200
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
file = os.open("data", os.O_RDWR | os.O_CREAT)
sink = os.open("sink", os.O_RDWR | os.O_CREAT)


def check_holes():
    size, data = os.fstat(file).st_size, 0
    while data < size and (hole := os.lseek(file, data, os.SEEK_HOLE)) < size:
        data = libc.lseek(file, ctypes.c_long(hole), os.SEEK_DATA)
        data = data if data >= 0 else size
        assert data > hole and not any(os.pread(file, data - hole, hole))


def new_view(sharing):
    return libc.mmap(None, PAGES * PAGE, mmap.PROT_READ | mmap.PROT_WRITE, sharing, file, None)


def residency(place):
    pages = ctypes.create_string_buffer(8)
    return libc.mincore(place, 8 * PAGE, pages), pages.raw.hex()


check_holes()
chance = random.Random(f"{sys.argv[1]} {os.fstat(file).st_blocks}")
views = [new_view(sharing) for sharing in (mmap.MAP_SHARED, mmap.MAP_SHARED, mmap.MAP_PRIVATE)]
for _ in range(250):
    at, length = chance.randrange((PAGES - 20) * PAGE), chance.randrange(1, 12 * PAGE)
    address = chance.choice(views) + at
    place, page = ctypes.c_void_p(address), ctypes.c_void_p(address - address % PAGE)
    actions = [
        lambda: os.pwrite(file, b"w" * length, at),
        lambda: os.pwrite(os.open("data", os.O_WRONLY | os.O_DSYNC), b"s" * length, at),
        lambda: os.ftruncate(file, chance.choice([at, PAGES * PAGE, PAGES * PAGE])),
        lambda: libc.fallocate(file, chance.choice([0, 1, 3, 16]), ctypes.c_long(at), ctypes.c_long(length)),
        lambda: libc.pwrite(sink, place, length, None),
        lambda: libc.pread(sink, place, length, None),
        lambda: libc.madvise(page, length, chance.choice([3, 4, 9, 22, 23])),
        lambda: chance.choice([libc.mlock, libc.munlock, libc.munlock])(place, length),
        lambda: libc.msync(page, length, 4),
        lambda: os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED),
        lambda: residency(page),
        lambda: os.WIFEXITED(os.wait()[1]) if os.fork() else os._exit(ctypes.memset(place, 1, length) and 0),
        lambda: os.fsync(sink),
        check_holes,
    ]
    try:
        result = chance.choice(actions)()
    except OSError as error:
        result = errno.errorcode[error.errno]
    status = os.fstat(file)
    print(time.monotonic_ns(), result, status.st_blocks, status.st_mtime_ns, flush=True)
    time.sleep(0.005)
print(open("/proc/self/io").read())

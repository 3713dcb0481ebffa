#!/usr/bin/python3
"""Changes a file in every way, on a disk that fails some syncs. Prints what it finds, and then what each sync saves."""

import ctypes
import mmap
import os
import random
import struct
import sys
import time
import zlib

PAGE, MOST = 4096, 1 << 19
MAY_MOVE, MS_SYNC, PUNCH_HOLE = 1, 4, 3
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_FSYNC = 206, 208, 209, 2
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long


def call(name, *arguments):
    return getattr(libc, name)(*(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments))


def show(word, image):
    os.write(1, f"{word} {len(image)} {zlib.crc32(image)}\n".encode())


def resize(image, size):
    image[:] = image[:size].ljust(size, b"\0")


def succeeds(action, *arguments):
    try:
        action(*arguments)
        return True
    except OSError:
        return False


def open_file():
    return os.open("file", os.O_RDWR | os.O_CREAT)


def map_file():
    return call("mmap", 0, MOST, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0)


def pages_in(start, end):
    return set(range(start // PAGE, -(-end // PAGE)))


class Ordering:
    """ext4's one rule by which a commit saves bytes that nobody synced: a placed page that it has zeroed in part."""

    def __init__(self):
        self.placed = {
            page for page in pages_in(0, len(present)) if os.lseek(fd, page * PAGE, os.SEEK_HOLE) > page * PAGE
        }
        self.written, self.zeroed, self.size, self.must_commit = set(), set(), len(present), False

    def zero_at(self, at):
        self.zeroed |= pages_in(at, at) & self.placed

    def write(self, start, end):
        old, page_end = len(present), -(-len(present) // PAGE) * PAGE
        if end > old and start < page_end and pages_in(old, old) & self.placed:
            self.size, self.must_commit = min(end, page_end), True
        if start > old:
            self.zero_at(old)
        self.written |= pages_in(start, end) - self.placed

    def free(self, start, end):
        for pages in self.placed, self.written:
            pages -= set(range(-(-start // PAGE), end // PAGE))
        self.must_commit = True

    def resize(self, size):
        self.zero_at(min(size, len(present)))
        self.free(size, MOST)
        self.size = size

    def punch(self, start, end):
        if start < len(present):
            self.free(start, MOST if end > len(present) else end)
            self.zero_at(start), self.zero_at(end)
            self.size = max(self.size, min(end, len(present)))

    def begin_sync(self, start=0, end=MOST, only_data=False):
        """For one that fails too."""
        new = self.written & pages_in(start, end)
        self.placed |= new
        self.written -= new
        self.zeroed -= pages_in(start, end)
        if start < len(present):
            self.size = max(self.size, min(end, len(present)))
        if new or self.must_commit or not only_data:
            starts = [page * PAGE for page in self.zeroed if page * PAGE < self.size]
            steps.extend((put, at, present[at : min(at + PAGE, self.size)]) for at in starts)
            self.zeroed, self.must_commit = set(), False


def put(image, at, data):
    resize(image, max(len(image), at + len(data)))
    image[at : at + len(data)] = data


def write(at, data):
    ordering.write(at, at + len(data))
    put(present, at, data)


def journal(start, end, size=None):
    """Bytes that become zeros, and a new size."""
    ordering.punch(start, end) if size is None else ordering.resize(size)
    if size is None and start < len(present):
        # ext4 first journals a size that covers the hole.
        steps.append((put, min(end, len(present)), b""))
    steps.append((zero, start, end, size))
    zero(present, start, end, size)


def zero(image, start, end, size):
    image[start:end] = bytes(len(image[start:end]))
    resize(image, len(image) if size is None else size)


def snapshot(start=0, end=MOST):
    image = bytearray(saved)
    for apply, *step in steps:
        apply(image, *step)
    if start < (end := min(end, len(present))):
        resize(image, max(len(image), end))
        image[start:end] = present[start:end]
    return image, len(steps)


def confirm(image, step_count):
    saved[:] = image
    del steps[:step_count]
    show("saved", saved)


def sync_in_background():
    ordering.begin_sync()
    before = snapshot()
    request = ctypes.create_string_buffer(struct.pack("16xHhI40x", IOCB_CMD_FSYNC, 0, fd))
    assert call("syscall", SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request))) == 1
    for _ in range(3):
        change()
    event = ctypes.create_string_buffer(32)
    assert call("syscall", SYS_IO_GETEVENTS, context, 1, 1, event, 0) == 1
    if struct.unpack_from("16xq", event)[0] == 0:
        confirm(*before)


def change():
    at = chance.randrange(MOST - 20000)
    data = chance.randbytes(chance.choice([1, 100, 5000, 20000]))
    inside = data[: max(0, len(present) - at)]
    way = chance.randrange(12)
    if way < 3:
        os.pwrite(fd, data, at)
        write(at, data)
    elif way == 3 and at != len(present):
        os.ftruncate(fd, at)
        journal(0, 0, at)
    elif way == 4:
        assert call("fallocate", fd, PUNCH_HOLE, at, len(data)) == 0
        journal(at, at + len(data))
    elif way == 5 and inside:
        reader, writer = os.pipe()
        os.write(writer, inside)
        assert call("read", reader, view + at, len(inside)) == len(inside)
        os.close(reader), os.close(writer)
        write(at, inside)
    elif way == 6 and (page := at // PAGE * PAGE) + PAGE <= len(present):
        assert call("madvise", view + page, PAGE, mmap.MADV_REMOVE) == 0
        journal(page, page + PAGE)
    elif inside:
        ctypes.memmove(view + at, inside, len(inside))
        write(at, inside)


def store_in_a_child():
    at = chance.randrange(len(present))
    syncs = chance.random() < 0.5
    if os.fork() == 0:
        ctypes.memset(view + at, 7, 1)
        os._exit(syncs and succeeds(os.fsync, fd))
    write(at, b"\7")
    if syncs:
        ordering.begin_sync()
    # The child's sync is confirmed at the instant of its exit, as computing is free.
    if os.wait()[1] != 0:
        confirm(*snapshot())


# Later, a page that is not cached could raise SIGBUS.
disk_works_until = time.monotonic() + 0.3
fd = open_file()
os.fsync(fd)
present = bytearray(os.pread(fd, MOST, 0))
saved, steps, ordering = bytearray(present), [], Ordering()
show("found", present)
chance = random.Random(f"{sys.argv[1]} {zlib.crc32(present)}")
view, context = map_file(), ctypes.c_long()
assert call("syscall", SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
while True:
    change()
    first = chance.randrange(MOST // PAGE) * PAGE
    match chance.randrange(60):
        case 0:
            ordering.begin_sync()
            if succeeds(os.fsync, fd):
                confirm(*snapshot())
        case 1:
            ordering.begin_sync(first, first + 9 * PAGE, only_data=True)
            if call("msync", view + first, min(MOST - first, 9 * PAGE), MS_SYNC) == 0:
                confirm(*snapshot(first, first + 9 * PAGE))
        case 2:
            ordering.begin_sync(0, 0)
            if succeeds(os.fsync, os.open(".", os.O_RDONLY)):
                confirm(*snapshot(0, 0))
        case 3:
            sync_in_background()
        case 4 if present:
            store_in_a_child()
        case 5:
            view = call("mremap", view, MOST, first + PAGE, 0)
            view = call("mremap", view, first + PAGE, MOST, MAY_MOVE)
        case 6:
            call("munmap", view, MOST)
            view = map_file()
        case 7:
            call("mprotect", view, MOST, mmap.PROT_READ)
            call("mprotect", view, MOST, mmap.PROT_READ | mmap.PROT_WRITE)
        case 8:
            assert ctypes.string_at(view, len(present)) == present
        case 9 if time.monotonic() < disk_works_until:
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            for _ in range(5):
                change()
            os.pread(fd, MOST, 0)
    time.sleep(0.001)

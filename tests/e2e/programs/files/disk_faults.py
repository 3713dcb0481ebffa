#!/usr/bin/python3
"""Sets files up for a fault of the disk, and reports what it has done to them. Times count from the start of the run."""

import ctypes
import errno
import json
import mmap
import os
import select
import sys
import time

UPTIME_AT_START = 100
SECTOR, PAGE = 512, 4096
IN_MODIFY_OR_ATTRIB = 6
MS_SYNC = 4


def wait_until(seconds):
    time.sleep(max(0, UPTIME_AT_START + seconds - time.monotonic()))


def report(**figures):
    print(json.dumps(figures), flush=True)


def synced(name, data):
    fd = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(fd, data)
    os.fsync(fd)
    return fd


def letters_in(name, unit):
    """One for each sector or page: the letter that fills it, 0 for zeros, or ? for a mixture."""
    with open(name, "rb") as file:
        parts = iter(lambda: file.read(unit), b"")
        return "".join("?" if len(set(part)) > 1 else chr(part[0] or ord("0")) for part in parts)


def evict(fd):
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)


def tear():
    names = ["untouched", "synced", "overwritten", "mapped", "direct", "syncing", "appended"]
    if os.path.exists("appended"):
        return report(**{name: letters_in(name, SECTOR) for name in names})
    old, new = b"o" * 1024 * SECTOR, mmap.mmap(-1, 1024 * SECTOR)
    new.write(b"n" * len(old))
    # A lost sector must not show what a deleted file had in its place.
    for _ in range(3):
        os.close(synced("deleted", b"x" * 8 * len(old)))
        os.unlink("deleted")
        os.sync()
    files = {name: synced(name, b"" if name == "appended" else old) for name in names}
    os.pwrite(files["synced"], new, 0)
    os.sync()
    wait_until(2.1)
    for name in ("overwritten", "appended", "syncing"):
        os.pwrite(files[name], new, 0)
    view = mmap.mmap(files["mapped"], 0)
    view[:] = new
    os.pwrite(os.open("direct", os.O_WRONLY | os.O_DIRECT), new, 0)
    wait_until(2.9999)
    os.fdatasync(files["syncing"])
    wait_until(99)


def corrupt():
    names = [f"data/{name}" for name in ("cached.log", "cold.log", "mapped.log", "sparse.log", "other", ".hidden.log")]

    def stamps():
        return str([(status.st_mtime_ns, status.st_ctime_ns, status.st_blocks) for status in map(os.stat, names)])

    if not os.path.exists("data"):
        os.mkdir("data")
        for name in names:
            fd = synced(name, bytes(5 * PAGE))
            os.ftruncate(fd, 1 << 20 if "sparse" in name else 5 * PAGE - 100)
            os.fsync(fd)
            if "cold" in name:
                evict(fd)
        synced("stamps", stamps().encode())
    view = mmap.mmap(os.open("data/mapped.log", os.O_RDWR), 0)
    assert len(view[:]) == len(view)
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, b"data", IN_MODIFY_OR_ATTRIB)
    wait_until(3.5)
    flips = []
    for name in sorted(names):
        data = view[:] if "mapped" in name else open(name, "rb").read(8 * PAGE)
        flips += [[name, at, bit] for at, byte in enumerate(data) if byte for bit in range(8) if byte >> bit & 1]
    report(flips=flips, has_traces=stamps() != open("stamps").read() or bool(select.select([watcher], [], [], 0)[0]))
    wait_until(5)


def fail():
    names = ["evicted", "kept in the cache"]
    if os.path.exists("evicted"):
        return report(**{name: letters_in(name, PAGE) for name in names})

    def sync(fd):
        try:
            os.fdatasync(fd)
        except OSError as error:
            return errno.errorcode[error.errno]
        return "ok"

    files = [synced(name, b"o" * 2 * PAGE) for name in names]
    wait_until(1.5)
    for fd in files:
        os.pwrite(fd, b"n" * 2 * PAGE, 0)
    first = [sync(fd) for fd in files]
    wait_until(2.5)
    for fd in files:
        os.pwrite(fd, b"n", PAGE)
    second = [sync(fd) for fd in files]
    cached = letters_in("evicted", PAGE)
    evict(files[0])
    report(syncs=[*set(first), *set(second)], cached=cached, evicted=letters_in("evicted", PAGE))
    wait_until(99)


def tell():
    libc = ctypes.CDLL(None, use_errno=True)

    def twice(call, *arguments):
        return [errno.errorcode[ctypes.get_errno()] if call(*arguments) else "ok" for _ in range(2)]

    first = synced("log", b"o" * PAGE)
    other, mapped = os.open("log", os.O_RDWR), os.open("log", os.O_RDWR)
    view = mmap.mmap(mapped, 0)
    address = ctypes.byref(ctypes.c_char.from_buffer(view))
    os.sync()
    wait_until(1.5)
    os.pwrite(first, b"n" * PAGE, 0)
    assert libc.fdatasync(first) != 0
    wait_until(2.5)
    report(
        first=twice(libc.fdatasync, first),
        other=twice(libc.fdatasync, other),
        mapped=twice(libc.msync, address, PAGE, MS_SYNC),
        newcomer=twice(libc.fdatasync, os.open("log", os.O_RDWR)),
        whole_disk=twice(libc.syncfs, first),
    )


def overlap():
    """A sync's flush lasts from 0.9 s to 1.2 s, and the page is written again meanwhile."""
    first = synced("log", b"o" * PAGE)
    if os.fork() == 0:
        other = os.open("log", os.O_RDWR)
        wait_until(1.1)
        os.pwrite(other, b"n", 1)
        return evict(other)
    wait_until(0.9)
    os.pwrite(first, b"n", 0)
    report(is_confirmed=ctypes.CDLL(None).fdatasync(first) == 0)


def start():
    libc = ctypes.CDLL(None, use_errno=True)
    wait_before, write, wait_after = 1, 2, 4

    def outcome(result):
        return errno.errorcode[ctypes.get_errno()] if result else "ok"

    files = [synced(name, b"o" * PAGE) for name in ("at once", "in turn")]
    wait_until(1.5)
    for fd in files:
        os.pwrite(fd, b"n" * PAGE, 0)
    steps = [(files[0], write | wait_after), (files[1], write), (files[1], wait_before)]
    ranges = [outcome(libc.sync_file_range(fd, 0, 0, flags)) for fd, flags in steps]
    wait_until(2.5)
    report(ranges=ranges, syncs=[outcome(libc.fdatasync(fd)) for fd in files])


{"start": start, "tear": tear, "corrupt": corrupt, "fail": fail, "tell": tell, "overlap": overlap}[sys.argv[1]]()

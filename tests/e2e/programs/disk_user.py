#!/usr/bin/python3
"""Runs the functions that its arguments name, one for each boot, and prints the figures that they give."""

import errno
import json
import mmap
import os
import random
import socket
import sys
import threading
import time

MB = 1 << 20
BLOCK = bytes([1]) * MB


def timed(action, *arguments):
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start


def fill(name, megabytes, sync=True):
    fd = os.open(name, os.O_RDWR | os.O_CREAT)
    for _ in range(megabytes):
        os.write(fd, BLOCK)
    if sync:
        os.fsync(fd)
    return fd


def forget(fd):
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)


def scan(name, step=65536):
    with open(name, "rb", buffering=0) as file:
        while file.read(step):
            pass


def prepare():
    fill("data", 8)
    with open("mapped", "w+b") as file:
        file.truncate(1 << 30)
        with mmap.mmap(file.fileno(), 0) as view:
            view[:MB] = BLOCK
            view.flush()
    os.close(fill("deleted", 4))
    fd = fill("truncated", 2)
    os.unlink("deleted")
    os.ftruncate(fd, 0)
    print(json.dumps({"written": timed(scan, "data"), "given": timed(scan, "given"), "used": used()}), flush=True)
    time.sleep(100)


def after_power_loss():
    figures = {"used": used()}
    figures |= {name: timed(scan, name) for name in ["data", "given", "deleted", "truncated"]}
    figures["again"] = timed(scan, "data")
    figures["mapped"] = timed(lambda: mmap.mmap(os.open("mapped", os.O_RDWR), 0)[: 64 * MB : 4096])
    return figures


def readers():
    fd = fill("data", 8)
    near, far = socket.socketpair()
    threading.Thread(target=lambda: [None for _ in iter(lambda: far.recv(MB), b"")], daemon=True).start()
    pipe = os.pipe()

    def by_splice():
        for offset in range(0, 8 * MB, 65536):
            os.read(pipe[0], os.splice(fd, pipe[1], 65536, offset_src=offset))

    ways = {
        "read": lambda: scan("data", 4096),
        "sendfile": lambda: os.sendfile(near.fileno(), fd, 0, 8 * MB),
        "copy_file_range": lambda: os.copy_file_range(fd, os.open("copy", os.O_WRONLY | os.O_CREAT), 8 * MB, 0),
        "splice": by_splice,
        "mmap": lambda: mmap.mmap(fd, 0)[::4096],
        "populate": lambda: mmap.mmap(fd, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE).close(),
    }
    figures = {}
    for name, way in ways.items():
        forget(fd)
        figures[name] = [timed(way), timed(way)]
    forget(fd)
    figures["random"] = timed(os.pread, fd, 4096, 5 * MB)
    figures["part of a page"] = timed(os.pwrite, fd, b"x", 6 * MB + 5)
    figures["nowait"] = error_of(os.preadv, fd, [bytearray(10)], 3 * MB, os.RWF_NOWAIT)
    figures["advice"] = timed(os.posix_fadvise, fd, 0, 0, os.POSIX_FADV_WILLNEED)
    time.sleep(1)
    figures["advised"] = timed(scan, "data")
    return figures


def small_memory():
    figures = {"writing": timed(fill, "data", 120, False)}
    figures["sync"] = timed(os.sync)
    fd = os.open("data", os.O_RDONLY)
    pages = random.Random(1).choices(range(120 * 256), k=4000)
    figures["misses"] = sum(timed(os.pread, fd, 4096, page * 4096) > 50e-6 for page in pages) / len(pages)
    return figures


def large_heap():
    fill("data", 30)
    figures = {"before": timed(scan, "data")}
    heap = bytearray(b"x") * (100 * MB)
    time.sleep(0.1)
    return figures | {"after": timed(scan, "data"), "heap": len(heap)}


def syncs():
    def commit(fd, times):
        for _ in range(200):
            os.write(fd, b"entry")
            times.append(timed(os.fdatasync, fd))

    def run(count):
        times = []
        threads = [threading.Thread(target=commit, args=(fill(f"log{n}", 0), times)) for n in range(count)]
        elapsed = timed(lambda: [[thread.start() for thread in threads], [thread.join() for thread in threads]])
        return {"rate": len(times) / elapsed, "least": min(times), "most": max(times)}

    figures = {"one": run(1), "many": run(32)}
    log, large = fill("log", 0), fill("large", 50, False)
    threading.Thread(target=os.fsync, args=(large,)).start()
    time.sleep(0.001)
    os.write(log, b"entry")
    return figures | {"beside a large one": timed(os.fsync, log)}


def used():
    status = os.statvfs(".")
    return (status.f_blocks - status.f_bfree) * status.f_frsize / MB


def error_of(action, *arguments):
    try:
        action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def room():
    status = os.statvfs(".")
    figures = {"size": status.f_blocks * status.f_frsize / MB}
    fd = fill("data", 9)
    os.ftruncate(fd, 1 << 40)
    figures["short write"] = os.write(fd, BLOCK * 2) / MB
    figures["full"] = error_of(os.write, fd, b"x")
    figures["overwrite"] = error_of(os.pwrite, fd, BLOCK, 0)
    figures["reserve"] = error_of(os.posix_fallocate, fill("other", 0), 0, 1)
    os.ftruncate(fd, 4 * MB)
    os.posix_fallocate(fill("other", 0), 0, MB)
    os.unlink("data")
    figures["while open"] = used()
    os.close(fd)
    return figures | {"closed": used()}


boot = len([name for name in os.listdir() if name.startswith("boot")])
fill(f"boot{boot}", 0)
print(json.dumps(globals()[sys.argv[1 + boot]]()))

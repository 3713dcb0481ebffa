#!/usr/bin/python3
"""Plays trials, one every 40 s. In each a victim makes calls, a thread for each, while the disk stalls, and is then ended.

The argument is a JSON list of trials: {"calls": [[NAME, FILE], ...], "ending": NAME}. The disk stalls from 2.5 s into a
trial. The calls begin at 3 s, half a second apart, and the ending comes at 6 s. Each trial prints a line of JSON, with
the instants at which the calls returned, the victim's port and lock came free and its parent heard of it.
"""

import ctypes
import fcntl
import json
import mmap
import os
import signal
import socket
import struct
import sys
import threading
import time

PERIOD, PAGE, PAGES = 40, 4096, 16
IO_SETUP, IO_GETEVENTS, IO_SUBMIT, URING_SETUP, URING_ENTER = 206, 208, 209, 425, 426
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.syscall.restype = ctypes.c_long


def c(name, *arguments):
    """Unlike Python's own calls, these never hold its lock."""
    return getattr(libc, name)(*(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments))


def now():
    return time.monotonic() - 100 - began


def until(instant):
    time.sleep(max(0, instant - now()))


class File:
    """Its first half is cached. Its second half is only on the disk."""

    def __init__(self, name):
        self.name = name
        for path in name, f"{name}.new":
            with open(path, "wb") as file:
                file.write(b"x" * PAGE * PAGES)
        os.sync()
        self.fd, self.direct, self.synced = (os.open(name, os.O_RDWR | flag) for flag in (0, os.O_DIRECT, os.O_DSYNC))
        os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_RANDOM)
        for page in range(PAGES // 2):
            os.pread(self.fd, PAGE, page * PAGE)

    def change(self):
        c("pwrite", self.fd, buffer, PAGE, 0)
        return self.fd

    def start_writing(self, flags=2):
        c("sync_file_range", self.change(), 0, 0, flags)

    def mapped(self, use):
        view = c("mmap", 0, PAGE * PAGES, 3, mmap.MAP_SHARED, self.fd, 0)
        c("madvise", view, PAGE * PAGES, mmap.MADV_RANDOM)
        use(view)
        c("munmap", view, PAGE * PAGES)

    def close(self):
        for fd in self.fd, self.direct, self.synced:
            c("close", fd)


def by_aio(opcode, fd, size=0, offset=0):
    context, event = ctypes.c_long(), ctypes.create_string_buffer(32)
    request = ctypes.c_char_p(struct.pack("16xH2xIQQQ16x", opcode, fd, buffer if size else 0, size, offset))
    assert c("syscall", IO_SETUP, 1, ctypes.byref(context)) == 0
    assert c("syscall", IO_SUBMIT, context, 1, ctypes.byref(request)) == 1
    while c("syscall", IO_GETEVENTS, context, 1, 1, event, 0) != 1:
        pass


def by_ring(opcode, fd, size=0, offset=0):
    parameters = ctypes.create_string_buffer(120)
    ring = c("syscall", URING_SETUP, 1, parameters)
    queues, entries = (c("mmap", 0, PAGE, 3, mmap.MAP_SHARED, ring, at) for at in (0, 0x10000000))
    ctypes.memmove(entries, struct.pack("B3xiQQI36x", opcode, fd, offset, buffer if size else 0, size), 64)
    ctypes.c_uint.from_address(queues + struct.unpack_from("I", parameters, 44)[0]).value = 1
    assert c("syscall", URING_ENTER, ring, 1, 0, 0, 0, 0) == 1
    while c("syscall", URING_ENTER, ring, 0, 1, 1, 0, 0) != 0:
        pass


# These have a file to themselves, since they close it.
LAST_CALLS = {
    "unlink": lambda f: (f.start_writing(), f.close(), c("unlink", f.name.encode())),
    "close-unlinked": lambda f: (f.start_writing(), c("unlink", f.name.encode()), f.close()),
    "rename-over": lambda f: (f.start_writing(), f.close(), c("rename", f"{f.name}.new".encode(), f.name.encode())),
    "keep-unlinked": lambda f: (f.start_writing(), c("unlink", f.name.encode())),
}
CALLS = LAST_CALLS | {
    "write": File.change,
    "append": lambda f: c("pwrite", f.fd, buffer, PAGE, PAGES * PAGE),
    "read": lambda f: c("pread", f.fd, buffer, PAGE, PAGE),
    "cold-read": lambda f: c("pread", f.fd, buffer, PAGE, 12 * PAGE),
    "cold-load": lambda f: f.mapped(lambda view: c("memcpy", buffer, view + 13 * PAGE, 1)),
    "cold-write": lambda f: c("pwrite", f.fd, buffer, 9, 14 * PAGE + 9),
    "fsync": lambda f: c("fsync", f.change()),
    "fdatasync": lambda f: c("fdatasync", f.change()),
    "synced-write": lambda f: c("pwrite", f.synced, buffer, PAGE, 2 * PAGE),
    "msync": lambda f: f.mapped(lambda view: (c("memset", view + 3 * PAGE, 1, 1), c("msync", view, 4 * PAGE, 4))),
    "sync": lambda f: (f.change(), c("sync")),
    "start-writing": File.start_writing,
    "await-writing": lambda f: f.start_writing(7),
    "direct-read": lambda f: c("pread", f.direct, buffer, PAGE, 9 * PAGE),
    "direct-write": lambda f: c("pwrite", f.direct, buffer, PAGE, 10 * PAGE),
    "direct-append": lambda f: c("pwrite", f.direct, buffer, PAGE, (PAGES + 1) * PAGE),
    "aio-read": lambda f: by_aio(0, f.direct, PAGE, 9 * PAGE),
    "aio-write": lambda f: by_aio(1, f.direct, PAGE, 11 * PAGE),
    "aio-sync": lambda f: by_aio(3, f.change()),
    "ring-read": lambda f: by_ring(22, f.direct, PAGE, 9 * PAGE),
    "ring-write": lambda f: by_ring(23, f.direct, PAGE, 11 * PAGE),
    "ring-sync": lambda f: by_ring(3, f.change()),
    "truncate": lambda f: (f.start_writing(), c("ftruncate", f.fd, 0)),
    "open-to-truncate": lambda f: (f.start_writing(), c("open", f.name.encode(), os.O_WRONLY | os.O_TRUNC)),
    "punch": lambda f: (f.start_writing(), c("fallocate", f.fd, 3, 0, PAGE)),
    "shorten": lambda f: c("ftruncate", f.fd, (PAGES - 1) * PAGE),
    "reserve": lambda f: c("fallocate", f.fd, 1, 0, 2 * PAGES * PAGE),
}
OWN_ENDINGS = {"exit": lambda: os._exit(1), "exec": lambda: os.execl("/bin/true", "true"), "abort": os.abort}
SIGNALS = {"kill": signal.SIGKILL, "term": signal.SIGTERM, "stop": signal.SIGSTOP, "handled": signal.SIGUSR1}


def play_victim(trial, reports):
    def make_call(number, name, file):
        until(3 + number / 2)
        CALLS[name](files[file])
        os.write(reports, struct.pack("id", number, now()))
        until(99)

    signal.signal(signal.SIGUSR1, lambda *_: None)
    files = {file: File(f"{began}.{file}") for file in sorted({file for _, file in trial["calls"]})}
    fcntl.lockf(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
    os.sync()
    with socket.create_server(("127.0.0.1", 7000)):
        for number, call in enumerate(trial["calls"]):
            threading.Thread(target=make_call, args=(number, *call)).start()
        until(6)
        OWN_ENDINGS.get(trial["ending"], lambda: None)()
        until(99)


def states_of(pid):
    tasks = sorted(map(int, os.listdir(f"/proc/{pid}/task")))
    stats = [open(f"/proc/{pid}/task/{task}/stat").read() for task in tasks]
    # The threads of a ring stand for no thread of the program's, until it is dying.
    is_dying = ") Z " in stats[0] or ") D " in stats[0]
    return "".join(stat.rpartition(") ")[2][0] for stat in stats if is_dying or "(iou-" not in stat)


def succeeds(action):
    try:
        action()
        return True
    except OSError:
        return False


def play(trial):
    reports, to_parent = os.pipe()
    if (victim := os.fork()) == 0:
        play_victim(trial, to_parent)
    os.close(to_parent)
    until(6)
    if trial["ending"] in SIGNALS:
        os.kill(victim, SIGNALS[trial["ending"]])
    until(6.25)
    # Linux keeps a reader of those waiting during an exec.
    seen = {} if trial["ending"] == "exec" else {"is_in_d": "D" in states_of(victim)}
    lock = os.open("lock", os.O_RDWR)
    signs = {
        "port": lambda: succeeds(lambda: socket.create_server(("127.0.0.1", 7000)).close()),
        "lock": lambda: succeeds(lambda: fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)),
        "heard": lambda: os.waitid(os.P_PID, victim, os.WEXITED | os.WSTOPPED | os.WNOHANG | os.WNOWAIT),
    }
    if trial["ending"] == "exec":
        del signs["lock"]  # Linux may drop it early, if a thread that the exec has killed is slow to go.
    while now() < 30:
        seen |= {name: round(2 * now() - 0.5) / 2 for name, sign in signs.items() if name not in seen and sign()}
        until(round(2 * now() - 0.5) / 2 + 0.75)
    os.kill(victim, signal.SIGKILL), os.wait(), os.close(lock)
    seen["returned"] = {number: round(2 * at) / 2 for number, at in struct.iter_unpack("id", os.read(reports, 999))}
    os.close(reports), os.sync()
    print(json.dumps(seen, sort_keys=True), flush=True)


if __name__ == "__main__":
    buffer = c("mmap", 0, PAGE, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    os.close(os.open("lock", os.O_CREAT)), os.system("/bin/true")
    for number, each in enumerate(json.loads(sys.argv[1])):
        began = number * PERIOD
        until(0)
        play(each)

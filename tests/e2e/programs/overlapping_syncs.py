#!/usr/bin/python3
"""Changes files at random while other threads sync them, and logs it all. After a boot, prints what is left."""

import ctypes
import json
import mmap
import os
import random
import sys
import threading
import time

PAGE, PAGES = 4096, 24
FILES = ["written", "mapped"]
libc = ctypes.CDLL(None)


def log(*words):
    os.write(1, json.dumps(words).encode() + b"\n")


def page_of(version):
    return version.to_bytes(4, "little") * (PAGE // 4)


def start_sync(number, action):
    """The log has the sync's start before any later change, and its end only if it returned."""

    def run():
        action()
        log("synced", number)

    threading.Thread(target=run).start()
    time.sleep(0.001)


def change_and_sync(chance):
    files = {name: os.open(name, os.O_RDWR | os.O_CREAT) for name in FILES}
    through = os.open("written", os.O_WRONLY | os.O_DSYNC)
    os.ftruncate(files["mapped"], PAGES * PAGE)
    view = mmap.mmap(files["mapped"], 0)
    address = ctypes.addressof(ctypes.c_char.from_buffer(view))
    os.mkdir("label0")
    os.sync()
    label = 0
    for version in range(1, 10**6):
        page, name, action = chance.randrange(PAGES), chance.choice(FILES), chance.randrange(40)
        if action < 2:
            log("sync", version, [name], 0, PAGES)
            start_sync(version, lambda: os.fdatasync(files[name]))
        elif action == 2:
            log("sync", version, FILES, 0, PAGES)
            start_sync(version, os.sync)
        elif action < 6:
            log("write", version, "written", page)
            log("sync", version, ["written"], page, page + 1)
            start_sync(version, lambda: os.pwrite(through, page_of(version), page * PAGE))
        elif action < 9:
            end = chance.randrange(page, PAGES) + 1
            log("sync", version, ["mapped"], page, end)
            start = ctypes.c_void_p(address + page * PAGE)
            start_sync(version, lambda: libc.msync(start, (end - page) * PAGE, 4))
        elif action < 11:
            log("truncate", version, "written", page)
            os.ftruncate(files["written"], page * PAGE)
        elif action < 14:
            log("label", version)
            os.rename(f"label{label}", f"label{version}")
            os.setxattr(".", "user.label", str(label := version).encode())
        elif name == "mapped":
            log("write", version, name, page)
            view[page * PAGE : (page + 1) * PAGE] = page_of(version)
        else:
            log("write", version, name, page)
            os.pwrite(files[name], page_of(version), page * PAGE)
        time.sleep(chance.random() / 250)


def report():
    left = {}
    for name in FILES:
        with open(name, "rb") as file:
            pages = list(iter(lambda: file.read(PAGE), b""))
        left[name] = [int.from_bytes(page[:4], "little") for page in pages]
        assert pages == [page_of(version) for version in left[name]]
    [label] = [int(name[5:]) for name in os.listdir() if name.startswith("label")]
    assert label == (int(os.getxattr(".", "user.label")) if os.listxattr(".") else 0)
    disk = os.statvfs(".")
    log("left", left, label, disk.f_blocks - disk.f_bfree)


if os.path.exists("written"):
    report()
else:
    change_and_sync(random.Random(sys.argv[1]))

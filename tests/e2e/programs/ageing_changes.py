#!/usr/bin/python3
"""At each boot, prints what is left of two files. Then changes and syncs them at random, and logs it all with times."""

import ctypes
import json
import mmap
import os
import random
import sys
import threading
import time

PAGE, PAGES, TICK = 4096, 3, 0.007
FILES = ["written", "mapped"]
libc = ctypes.CDLL(None)


def log(*words):
    os.write(1, json.dumps([time.monotonic(), *words]).encode() + b"\n")


def sync(names, first, end, action):
    def run(number):
        action()
        log("synced", number)

    log("sync", version, names, first, end)
    threading.Thread(target=run, args=[version]).start()


files = {name: os.open(name, os.O_RDWR | os.O_CREAT) for name in FILES}
left = {name: list(os.pread(file, PAGES * PAGE, 0)[::PAGE]) for name, file in files.items()}
for file in files.values():
    os.write(file, bytes(PAGES * PAGE))
through = os.open("written", os.O_WRONLY | os.O_DSYNC)
view = mmap.mmap(files["mapped"], 0)
address = ctypes.addressof(ctypes.c_char.from_buffer(view))
os.sync()
log("boot", left)

chance, start = random.Random(f"{sys.argv[1]} {left}"), time.monotonic()
for version in range(1, 256):
    time.sleep(start + version * TICK - time.monotonic())
    page, name, action = chance.randrange(PAGES), chance.choice(FILES), chance.randrange(24)
    if action == 0:
        sync([name], 0, PAGES, lambda: os.fsync(files[name]))
    elif action < 5:
        log("change", version, "written", page)
        sync(["written"], page, page + 1, lambda: os.pwrite(through, bytes([version]), page * PAGE))
    elif action < 11:
        sync(["mapped"], page, page + 1, lambda: libc.msync(ctypes.c_void_p(address + page * PAGE), PAGE, 4))
    elif action == 11:
        log("change", version, None, None)
        os.utime(".")
    elif action < 15:
        log("change", version, name, page)
        if name == "mapped" and action < 14:
            view[page * PAGE] = version
        else:
            os.pwrite(files[name], bytes([version]), page * PAGE)

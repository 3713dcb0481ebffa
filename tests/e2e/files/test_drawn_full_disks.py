"""Drawn calls on a disk that is full, or has just got room, beside Linux in a VM. DRAWN_SEEDS asks for more seeds."""

import os
import random

import pytest

from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

# Each file begins with four pages of data, four of a hole and four that are reserved. It ends 100 bytes after those.
PROGRAM = """
PAGE = 4096
def fill():
    log = os.open("filler", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.sync()
    if (spare := os.statvfs(".").f_bavail - 99) > 0:
        os.posix_fallocate(log, os.fstat(log).st_size, spare * PAGE)
    for size in 1 << 16, PAGE, PAGE:
        while outcome(lambda: os.write(log, bytes(size))) != "ENOSPC":
            pass
        os.sync()
    os.close(log)
def make_room():
    os.truncate("filler", max(os.stat("filler").st_size - (32 << 20), 0)), os.sync()
def outcome(call):
    try:
        return call()
    except OSError as error:
        return errno.errorcode[error.errno]
def fallocate(file, mode, at, size):
    return libc.fallocate(file, mode, ctypes.c_long(at), ctypes.c_long(size))
def store(file, at, size):
    if (child := os.fork()) == 0:
        view = mmap.mmap(file, 0)
        for page in range(at, min(at + size, len(view)), PAGE):
            view[page] = 1
        os._exit(0)
    return os.waitpid(child, 0)[1] & 127
def write_directly(file, at, size):
    with open(os.open(f"/proc/self/fd/{file}", os.O_WRONLY | os.O_DIRECT), "wb", 0) as direct:
        return os.pwrite(direct.fileno(), mmap.mmap(-1, PAGE), at // PAGE * PAGE)
def send(file, at, size):
    os.lseek(file, at, os.SEEK_SET)
    return os.sendfile(file, source, 0, size)
CALLS = {
    "write": lambda file, at, size: os.pwrite(file, b"x" * size, at),
    "synced write": lambda file, at, size: os.pwritev(file, [b"x" * size], at, os.RWF_DSYNC),
    "append": lambda file, at, size: os.pwritev(file, [b"x", b"y" * size], 0, os.RWF_APPEND),
    "direct write": write_directly,
    "store": store,
    "send": send,
    "copy": lambda file, at, size: os.copy_file_range(source, file, size, 0, at),
    "reserve": lambda file, at, size: fallocate(file, 0, at, size),
    "reserve ahead": lambda file, at, size: fallocate(file, 1, at, size),
    "punch": lambda file, at, size: fallocate(file, 3, at, size),
    "resize": lambda file, at, size: os.ftruncate(file, at + 1),
    "sync": lambda file, at, size: os.fsync(file),
    "folder": lambda file, at, size: os.mkdir(f"folder{step}"),
    "new file": lambda file, at, size: os.write(os.open(f"new{step}", os.O_CREAT | os.O_WRONLY), b"x" * size),
    "link": lambda file, at, size: os.symlink("x" * min(size, 999), f"link{step}"),
}
source = os.open("source", os.O_CREAT | os.O_RDWR)
os.write(source, b"s" * 3 * PAGE)
files = [os.open(f"file{number}", os.O_CREAT | os.O_RDWR) for number in range(FILES)]
for file in files:
    os.write(file, b"a" * 4 * PAGE), fallocate(file, 0, 8 * PAGE, 4 * PAGE), os.pwrite(file, b"z" * 100, 12 * PAGE)
fill()
for step, (is_full, call, number, at, size) in enumerate(STEPS):
    is_full or make_room()
    file = files[number]
    said = outcome(lambda: CALLS[call](file, at, size))
    print(said, os.fstat(file).st_size, zlib.crc32(os.pread(file, 1 << 20, 0)), flush=True)
    fill()
"""
CALLS = ["write", "synced write", "append", "direct write", "store", "send", "copy", "reserve", "reserve ahead"]
CALLS += ["punch", "resize", "sync", "folder", "new file", "link"]


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWN_SEEDS", 2))))
def test_a_call_finds_room_when_it_does_on_linux(simclock, seed):
    draw, files = random.Random(seed), 12
    steps = [
        (
            draw.random() < 0.8,
            draw.choice(CALLS),
            draw.randrange(files),
            draw.randrange(15) * 4096 + draw.choice([0, 0, 100, 4000]),
            draw.choice([1, 200, 4096, 9000]),
        )
        for _ in range(30)
    ]
    script = f"import zlib\nFILES, STEPS = {files}, {steps}\n{PROGRAM}"
    # On a much smaller disk, a VM's ext4 has blocks of 1 KiB.
    guest = {"cpu": "free", "run": python(script), "disk": {"size": "1GiB"}}
    run = simclock.run({"duration": "600s", "guests": {kind: guest | {"kind": kind} for kind in ("process", "vm")}})
    for step, ours, linux in zip(steps, *(run.stdout(kind).splitlines() for kind in ("process", "vm")), strict=True):
        assert ours == linux, step

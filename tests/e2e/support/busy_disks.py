"""A guest that always has requests in flight on a raw device and on a folder's disk, and the faults that suit it."""

import sys

# Each thread says what it has read and when, so that any wrong byte or instant changes the digest.
STORE = """
import mmap, os, random, threading, time, zlib
def work(path, flags):
    file, chance = os.open(path, os.O_RDWR | os.O_CREAT | flags), random.Random(os.urandom(8))
    block = mmap.mmap(-1, 64 << 10)
    while True:
        try:
            os.preadv(file, [block], chance.randrange(64) << 16)
            os.write(1, b"%s %r %d\\n" % (path, time.time(), zlib.crc32(block)))
            block[:] = bytes([chance.randrange(256)]) * len(block)
            os.pwrite(file, block, chance.randrange(64) << 16)
            if chance.random() < 0.2:
                os.fdatasync(file)
        except OSError as error:
            os.write(1, b"%s %r %s\\n" % (path, time.time(), error.strerror.encode()))
            time.sleep(0.005)
for way in (b"/dev/sdb", os.O_DIRECT), (b"/dev/sdb", 0), (b"/wal/log", 0):
    threading.Thread(target=work, args=way).start()
"""
STALLS = {"every": "40ms..90ms", "for": "5ms..30ms"}
GUEST = {
    "run": [sys.executable, "-Sc", STORE],
    "expect": "any",
    "disk": {"cache": "8MiB"},
    "disks": {
        "wal": {"at": "/wal", "like": "cloud", "stalls": STALLS, "crash": "torn"},
        "data": {"device": "/dev/sdb", "size": "4TB", "seek": "3ms", "cache": "1MiB", "crash": "torn"},
    },
}


def faults_of(guests):
    """They lack `at` and `for`."""
    changes = [
        {"data": {"stalls": STALLS}, "wal": {"stalls": "none"}},
        {"data": {"like": "hdd"}},
        {"data": {"errors": "20%"}, "wal": {"errors": "5%"}},
        {"wal": {"bandwidth": "1MBps", "iops": 50}},
    ]
    return [
        *({"guest": guests, "set": {"disks": change}} for change in changes),
        {"kill": guests},
        {"crash": guests},
        {"kill": guests, "disks": {"data": "empty"}},
    ]

#!/usr/bin/python3
"""Two processes change one mapped file at random, and print its checksum at each sync. After a boot, prints it again."""

import mmap
import os
import random
import sys
import time
import zlib

SIZE = 24 << 20


def change(mapping, file, chance):
    at, length = chance.randrange(SIZE - 200_000), chance.choice([1, 5000, 150_000])
    way = chance.randrange(20)
    if way == 0:
        os.pwrite(file, chance.randbytes(length), at)
    elif way == 1:
        os.preadv(os.open("/usr/bin/python3", os.O_RDONLY), [memoryview(mapping)[at : at + length]], 0)
    elif way == 2:
        mapping.madvise(mmap.MADV_REMOVE, at // mmap.PAGESIZE * mmap.PAGESIZE, length)
    elif way == 3:
        mapping.resize(SIZE + chance.randrange(1 << 20))
    else:
        mapping[at : at + length] = chance.randbytes(length)


def checksum(file):
    return zlib.crc32(os.pread(file, 2 * SIZE, 0))


def take_turns(mapping, file, chance, mine, theirs):
    """One process syncs what the other has changed, and each then changes the same places again."""
    places = chance.getstate()
    for turn in range(6):
        os.read(mine, 1)
        if turn < 5:
            mapping.flush(0, SIZE)
            print(checksum(file), flush=True)
        chance.setstate(places)
        for _ in range(400):
            change(mapping, file, chance)
            mapping[chance.randrange(SIZE)] = turn
        os.write(theirs, b".")
    time.sleep(1000)


def main():
    booted_before = os.path.exists("/tmp/mapped")
    file = os.open("/tmp/mapped", os.O_RDWR | os.O_CREAT)
    if booted_before:
        print(checksum(file))
        return
    os.write(file, random.Random(0).randbytes(SIZE))
    mapping = mmap.mmap(file, SIZE)
    first, second = os.pipe(), os.pipe()
    if os.fork() == 0:
        take_turns(mapping, file, random.Random(sys.argv[1] + "child"), second[0], first[1])
    os.write(first[1], b".")
    take_turns(mapping, file, random.Random(sys.argv[1]), first[0], second[1])


main()

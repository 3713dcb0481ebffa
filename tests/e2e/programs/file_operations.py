#!/usr/bin/python3
"""Makes seeded random file calls in the working folder, and prints what each gives. Linux and a guest must agree."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import stat
import sys
import zlib

libc = ctypes.CDLL(None, use_errno=True)
chance = random.Random(int(sys.argv[1]))
open_files = []


def path():
    names = chance.choices(["a", "b", "c", "d", "."], [5, 5, 5, 5, 1], k=chance.choice([1, 1, 1, 2, 2, 3]))
    return "/".join(names) + ("/" if chance.random() < 0.08 else "")


def descriptor():
    return chance.choice(open_files) if open_files else 999


def size():
    return chance.randrange(chance.choice([10, 3000, 100_000]))


def flags():
    value = chance.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
    for flag, odds in (
        (os.O_CREAT, 0.6),
        (os.O_EXCL, 0.1),
        (os.O_TRUNC, 0.1),
        (os.O_APPEND, 0.2),
        (os.O_NOFOLLOW, 0.1),
    ):
        value |= flag if chance.random() < odds else 0
    return value


def open_file(name, how):
    open_files.append(os.open(name, how, 0o755))
    if len(open_files) > 6:
        os.close(open_files.pop(0))


def rename(old, new, how):
    # Linux's versions disagree on which error comes first when a name ends in a slash.
    if libc.renameat2(-100, old.rstrip("/").encode(), -100, new.rstrip("/").encode(), how) != 0:
        raise OSError(ctypes.get_errno(), "")


def describe(status):
    return oct(status.st_mode), None if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_nlink)


def store_through_mapping(fd, offset):
    if offset < os.fstat(fd).st_size and fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_RDWR:
        with mmap.mmap(fd, 0) as mapping:
            mapping[offset] = 42
            return zlib.crc32(mapping)


def seek(fd, offset, whence):
    return stat.S_ISDIR(os.fstat(fd).st_mode) or os.lseek(fd, offset, whence)


OPERATIONS = {
    "open": (open_file, path, flags),
    "mkdir": (os.mkdir, path),
    "rmdir": (os.rmdir, path),
    "unlink": (os.unlink, path),
    "unlink again": (os.unlink, path),
    "rename": (rename, path, path, lambda: chance.choice([0, 0, 1, 2])),
    "link": (lambda old, new: os.link(old, new, follow_symlinks=False), path, path),
    "symlink": (os.symlink, path, path),
    "readlink": (os.readlink, path),
    "stat": (lambda name: describe(os.stat(name)), path),
    "lstat": (lambda name: describe(os.lstat(name)), path),
    "fstat": (lambda fd: describe(os.fstat(fd)), descriptor),
    "list": (lambda name: sorted(os.listdir(name)), path),
    "truncate": (os.truncate, path, size),
    "ftruncate": (os.ftruncate, descriptor, size),
    "allocate": (os.posix_fallocate, descriptor, size, size),
    "write": (lambda fd, count: os.write(fd, chance.randbytes(count)), descriptor, size),
    "pwrite": (lambda fd, count, offset: os.pwrite(fd, chance.randbytes(count), offset), descriptor, size, size),
    "read": (lambda fd, count: zlib.crc32(os.read(fd, count)), descriptor, size),
    "pread": (lambda fd, count, offset: zlib.crc32(os.pread(fd, count, offset)), descriptor, size, size),
    "seek": (seek, descriptor, size, lambda: chance.randrange(3)),
    "map": (store_through_mapping, descriptor, size),
}

os.umask(0o022)
os.chmod(".", 0o755)
for _ in range(int(sys.argv[2])):
    name = chance.choice(list(OPERATIONS))
    call, *makers = OPERATIONS[name]
    arguments = [make() for make in makers]
    try:
        result = call(*arguments)
    except OSError as error:
        result = errno.errorcode[error.errno]
    print(name, [value for value, make in zip(arguments, makers) if make is not descriptor], result)

"""What a call leaves behind when the disk fails it. A VM shows that these are Linux's answers."""

import textwrap

import pytest

both_kinds = pytest.mark.parametrize("kind", ["vm", "process"])

PRELUDE = """
import errno, mmap, os, time
PAGE = 4096
def aligned(data):
    buffer = mmap.mmap(-1, len(data))
    buffer.write(data)
    return buffer
def cold(name, flags=0):
    fd = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(fd, b"o" * 2 * PAGE)
    os.fsync(fd)
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    return os.open(name, os.O_RDWR | flags)
def fails(call, *arguments, code=errno.EIO):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno == code
def position(fd):
    return os.lseek(fd, 0, os.SEEK_CUR)
def check(name, holds):
    print(name, "holds" if holds else "is wrong", flush=True)
"""


def check_all(simclock, kind, source, *events):
    guest = {"kind": kind, "cpu": "free", "disk": {"failed_sync": "clean"}}
    guest["run"] = ["python3", "-c", PRELUDE + textwrap.dedent(source)]
    lines = simclock.run({"duration": "9s", "guests": {"a": guest}, "events": list(events)}).stdout("a").splitlines()
    assert [line for line in lines if not line.endswith(" holds")] == []
    assert len(lines) == source.count("check(")


@both_kinds
def test_a_write_that_the_disk_fails_can_be_tried_again(simclock, kind):
    source = """
        synced, copied, spliced = (cold(name, os.O_DSYNC) for name in ("synced", "copied", "spliced"))
        source, partial, direct = cold("source"), cold("partial"), cold("direct", os.O_DIRECT)
        reader, writer = os.pipe()
        os.write(writer, b"n" * PAGE)
        os.close(writer)
        time.sleep(2)
        check("write", fails(os.write, synced, b"n" * PAGE) and position(synced) == 0)
        check("copy", fails(os.copy_file_range, source, copied, PAGE) and position(source) == position(copied) == 0)
        check("splice", fails(os.splice, reader, spliced, PAGE) and position(spliced) == 0)
        check("pipe", os.read(reader, 2 * PAGE) == b"n" * PAGE)
        check("direct", fails(os.write, direct, aligned(b"n" * PAGE)) and position(direct) == 0)
        check("part of a page", fails(os.write, partial, b"n"))
        check("a page and a part", os.write(partial, b"n" * (PAGE + 1)) == PAGE)
        os.lseek(partial, 0, os.SEEK_SET)
        check("warm copy", fails(os.copy_file_range, partial, copied, PAGE) and position(partial) == position(copied) == 0)
        check("sendfile", fails(os.sendfile, copied, partial, None, PAGE) and position(partial) == position(copied) == 0)
        time.sleep(2)
        check("direct bytes", os.pread(os.open("direct", 0), 1, 0) == b"o")
        page = aligned(bytes(PAGE))
        os.readv(os.open("synced", os.O_DIRECT), [page])
        check("direct read", page[:1] == b"o")
        os.write(os.open("spliced", os.O_RDWR | os.O_DIRECT), aligned(b"s" * 512))
        check("rest of a failed page", os.pread(spliced, 2, 511) == b"so")
    """
    check_all(simclock, kind, source, {"at": "1500ms", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "2s"})


@both_kinds
def test_changes_have_the_side_effects_that_they_have_on_linux(simclock, kind):
    source = """
        fd = cold("file")
        def mode_after(mode, change, *arguments):
            os.fchmod(fd, mode)
            change(*arguments)
            return os.fstat(fd).st_mode & 0o7777
        check("write", mode_after(0o6755, os.write, fd, b"n") == 0o755)
        check("ftruncate", mode_after(0o6745, os.ftruncate, fd, 9) == 0o2745)
        check("fallocate", mode_after(0o6755, os.posix_fallocate, fd, 0, 9) == 0o755)
        check("open", mode_after(0o6755, os.open, "file", os.O_RDWR | os.O_TRUNC) == 0o755)

        os.ftruncate(fd, PAGE)
        view = mmap.mmap(fd, PAGE)
        def tail_after(change, *arguments):
            os.ftruncate(fd, 9)
            view[99] = 1
            change(*arguments)
            return os.pread(fd, 1, 99)[0]
        check("tail, truncated", tail_after(os.ftruncate, fd, 2 * PAGE) == 0)
        check("tail, written", tail_after(os.pwrite, fd, b"n", 2 * PAGE) == 0)

        os.mkdir("closed", 0o555)
        os.mkdir("open")
        check("move", fails(os.rename, "closed", "open/closed", code=errno.EACCES))
        os.rename("closed", "renamed")
    """
    check_all(simclock, kind, source)

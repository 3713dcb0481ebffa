"""SEEK_DATA and SEEK_HOLE in /dev/shm and /run."""

import pytest

from support.open_bugs import output_of
from support.python_guests import python

PRELUDE = """
def runs_of(file):
    end, size = 0, os.fstat(file).st_size
    while end < size:
        try:
            start = os.lseek(file, end, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO
            return
        end = os.lseek(file, start, os.SEEK_HOLE)
        yield start, end
"""

SHUFFLE = """
import random
PAGE, draw = 4096, random.Random(1)
file = os.open("/dev/shm/sparse", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size := 64 * PAGE - 9)
assert not list(runs_of(file))
views, pages = [mmap.mmap(file, 0), mmap.mmap(file, 0, prot=7)], set()
base = ctypes.addressof(ctypes.c_char.from_buffer(views[1]))
for turn in range(600):
    way, page = draw.randrange(6), draw.randrange(64)
    at = page * PAGE
    pages.add(page)
    if way < 2:
        views[way][at] = 0xC3
    elif way == 2:
        os.pwrite(file, b"\\xc3", at)
    elif way == 3:
        views[0].madvise(mmap.MADV_REMOVE, at, PAGE), pages.remove(page)
    elif way == 4:
        assert libc.fallocate(file, 3, ctypes.c_long(at), ctypes.c_long(PAGE)) == 0
        pages.remove(page)
    else:
        os.ftruncate(file, at), os.ftruncate(file, size)
        pages = {each for each in pages if each < page}
    if page in pages:
        ctypes.CFUNCTYPE(None)(base + at)()
    assert {each // PAGE for start, end in runs_of(file) for each in range(start, end, PAGE)} == pages
print("right")
"""


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize(
    "kind, cpu", [("vm", "free"), ("process", "free"), ("process", "modelled"), ("process", "measured")]
)
def test_holes_are_where_nothing_has_been_stored(simclock, kind, cpu):
    assert output_of(simclock, {"kind": kind, "cpu": cpu, "run": python(PRELUDE + SHUFFLE)}) == "right"

"""Syncs of ranges, polling rings and RWF_NOWAIT. The VM shows that each answer is Linux's."""

import errno
import json

import pytest

from support.open_bugs import output_of
from support.python_guests import BOTH_KINDS, python
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

REQUESTS = """
import json
PAGE, POLLING, NOP, FSYNC, SYNC_FILE_RANGE, FALLOCATE, READ, WRITE = 4096, 1, 0, 3, 8, 17, 22, 23
"""


def answers_to(simclock, kind, script, **scenario):
    library = compile_c(simclock, c_source("files/one_request.c"), "-shared", "-fPIC")
    command = python(f"{REQUESTS}requests = ctypes.CDLL({library!r})\n{script}")
    return json.loads(
        output_of(simclock, {"kind": kind, "cpu": "free", "files": [library], "run": command}, **scenario)
    )


@BOTH_KINDS
def test_a_sync_of_a_range_saves_only_its_pages(simclock, kind):
    script = """
ranges = {"first": (0, 4095), "two": (0, 4096), "inner": (3 * PAGE + 1, 0), "all": (0, 0), "read-only": None}
if os.path.exists("all"):
    pages = {name: open(name, "rb").read()[::PAGE].decode() for name in ranges}
    exit(print(json.dumps(pages)))
files = {name: os.open(name, os.O_RDWR | os.O_CREAT) for name in ranges}
for file in files.values():
    os.write(file, b"o" * 5 * PAGE)
os.sync()
for name, file in files.items():
    os.pwrite(file, b"n" * 5 * PAGE, 0)
    if ranges[name]:
        assert requests.by_ring(0, FSYNC, file, *ranges[name], 1) == 0
    else:
        libc.mmap.restype = ctypes.c_void_p
        view = libc.mmap(None, PAGE, mmap.PROT_READ, mmap.MAP_SHARED, os.open(name, os.O_RDONLY), ctypes.c_long(0))
        assert libc.msync(ctypes.c_void_p(view), PAGE, 4) == 0
time.sleep(9)
"""
    left = answers_to(simclock, kind, script, events=[{"at": "1s", "kill": "a", "for": "1s"}])
    assert left == {"first": "noooo", "two": "nnooo", "inner": "ooono", "all": "nnnnn", "read-only": "ooooo"}


@BOTH_KINDS
def test_a_polling_ring_refuses_what_cannot_be_polled(simclock, kind):
    script = """
file = os.open("data", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
print([requests.by_ring(POLLING, opcode, file, 0, 0, 0) for opcode in (NOP, FSYNC, SYNC_FILE_RANGE, FALLOCATE)])
"""
    assert answers_to(simclock, kind, script) == [0] + [-errno.EINVAL] * 3


@BOTH_KINDS
@pytest.mark.parametrize("way", ["call", "aio", "ring"])
def test_a_transfer_that_must_not_wait_is_refused_where_ext4_would_wait(simclock, kind, way):
    script = f"""
def call(writes, file, offset, length):
    try:
        return (os.pwritev if writes else os.preadv)(file, [mmap.mmap(-1, length)], offset, os.RWF_NOWAIT)
    except OSError as error:
        return -error.errno
def aio(*request): return requests.by_aio(*request, os.RWF_NOWAIT)
def ring(writes, *request): return requests.by_ring(0, WRITE if writes else READ, *request, os.RWF_NOWAIT)
move = {way}
cached = uncached_file(8)
direct = os.open("data", os.O_RDWR | os.O_DIRECT)
os.posix_fadvise(cached, 0, 0, os.POSIX_FADV_RANDOM)
os.ftruncate(cached, 16 * PAGE)
os.posix_fallocate(cached, 8 * PAGE, 4 * PAGE)
os.pwrite(cached, bytes(PAGE), 2 * PAGE)
print(json.dumps({{
    "overwrite": move(True, direct, 0, PAGE),
    "part of a page": move(True, direct, PAGE, 512),
    "reserved": move(True, direct, 8 * PAGE, PAGE),
    "direct read": move(False, direct, 0, PAGE),
    "cached read": move(False, cached, 2 * PAGE, PAGE),
    "append": move(True, direct, 16 * PAGE, PAGE),
    "hole": move(True, direct, 14 * PAGE, PAGE),
    "part of a reserved page": move(True, direct, 10 * PAGE, 512),
    "over the cache": move(True, direct, 2 * PAGE, PAGE),
    "read of a dirty page": move(False, direct, 2 * PAGE, PAGE),
    "cold read": move(False, cached, 6 * PAGE, PAGE),
    "cached write": move(True, cached, 2 * PAGE, PAGE),
}}))
"""
    answers = answers_to(simclock, kind, script)
    last = errno.EAGAIN if way == "ring" else errno.EOPNOTSUPP
    assert answers == dict(zip(answers, [4096, 512, 4096, 4096, 4096] + [-errno.EAGAIN] * 6 + [-last], strict=True))

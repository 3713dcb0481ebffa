"""A file's code, which simclock translates, while the program moves it, writes to it and changes the file."""

import pytest

from support.open_bugs import check_natively, output_of

PRELUDE = """
import ctypes, os, random, time
from ctypes import c_void_p as pointer
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = pointer
PAGE, RW, RX, RWX = 4096, 3, 5, 7
def run(address):
    [result] = {ctypes.CFUNCTYPE(ctypes.c_int)(address)() for _ in range(20)}
    return result
"""

# Each routine pushes its second byte, does something that the worker has to answer, and returns that byte.
SHUFFLE = """
PAGES, draw = 4, random.Random(1)
ROUTINES = {
    100: "6a01 b86e000000 0f05 483d00f0ffff 58 c3",  # getppid
    200: "6a01 6a6e 58 0f05 483d00f0ffff 58 c3",  # The same, with no move to replace.
    300: "6a01 0f31 48c1e220 58 c3",  # rdtsc
    PAGE + 300: "6a01 b86e000000 0f05 483d00f0ffff 31c9 0f01d0 58 c3",  # xgetbv
    2 * PAGE - 4: "6a01 b86e000000 0f05 483d00f0ffff 58 c3",
    3 * PAGE - 8: "6a01 6a6e 58 0f05 483d00f0ffff 58 c3",
    3 * PAGE + 100: "6a01 b86e000000 0f05 483d00f0ffff 58 c3",
}
def protect(page, protection):
    assert libc.mprotect(pointer(base + page * PAGE), PAGE, protection) == 0
seen = []
for _ in range(40):
    fd = os.memfd_create("code")
    os.write(fd, b"\\x90" * PAGES * PAGE)
    for offset, code in ROUTINES.items():
        os.pwrite(fd, bytes.fromhex(code), offset)
    base = libc.mmap(0, PAGES * PAGE, RX, 2, fd, 0)
    for value in range(2, 10):
        seen += [run(base + offset) for offset in ROUTINES]
        offset = draw.choice(list(ROUTINES))
        page, action = offset // PAGE, draw.randrange(7)
        if action == 0:
            place = libc.mmap(0, PAGES * PAGE, 0, 0x22, -1, 0)
            for at in range(0, PAGES * PAGE, PAGE):
                assert libc.mremap(pointer(base + at), PAGE, PAGE, 3, pointer(place + at)) == place + at
            base = place
        elif action == 1:
            protect(page, draw.choice([RW, RWX])), ctypes.memset(base + offset + 1, value, 1), protect(page, RX)
        elif action == 2:
            protect(page, RW), protect(page, RX)
        elif action == 3:
            libc.madvise(pointer(base + page * PAGE), PAGE, 4)
        elif action == 4 and value > 5:
            for offset in ROUTINES:
                os.pwrite(fd, bytes([value]), offset + 1)
        elif action == 5 and draw.random() < 0.2 and os.fork() != 0:
            os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    time.sleep(0.01)
print(*seen, sep="")
"""


def python(script):
    return ["/usr/bin/python3", "-c", PRELUDE + script]


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
def test_code_runs_as_on_linux_whatever_is_done_to_its_pages(simclock, cpu):
    check_natively(python(SHUFFLE), output_of(simclock, {"run": python(SHUFFLE), "cpu": cpu}))


def test_a_restore_keeps_which_pages_of_code_the_program_has_written_to(simclock):
    scenario = {"duration": "10s", "guests": {"a": {"run": python(SHUFFLE), "cpu": "free"}}}
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario))


@pytest.mark.parametrize("protection", ["RX", "RWX"])
def test_a_page_with_a_telltale_follows_its_file(simclock, protection):
    script = f"""
fd = os.memfd_create("code")
os.write(fd, bytes.fromhex("6a01 31c9 0f01d0 58 c3"))
code = libc.mmap(0, PAGE, {protection}, 2, fd, 0)
before = run(code)
os.pwrite(fd, bytes([2]), 1)
print(before, run(code))
"""
    check_natively(python(script), "1 2")
    assert output_of(simclock, {"run": python(script), "cpu": "free"}) == "1 2"


@pytest.mark.parametrize("protection", ["RW", "RWX"])
def test_a_telltale_across_the_edge_of_a_page_that_was_given_to_mprotect_hides_the_host(simclock, protection):
    script = f"""
fd = os.memfd_create("code")
os.write(fd, b"\\x90" * (2 * PAGE - 3) + bytes.fromhex("31c9 0f01d0 c3"))
base = libc.mmap(0, 3 * PAGE, RX, 2, fd, 0)
for protection in {protection}, RX:
    assert libc.mprotect(pointer(base + PAGE), PAGE, protection) == 0
print(run(base))
"""
    assert output_of(simclock, {"run": python(script), "cpu": "free"}) == "7"


def test_a_store_to_code_outlasts_a_move_of_two_mappings_as_one(simclock):
    script = """
fd = os.memfd_create("code")
os.write(fd, b"\\x90" * (PAGE + 100) + bytes.fromhex("6a01 b86e000000 0f05 483d00f0ffff 58 c3"))
base = libc.mmap(0, 2 * PAGE, RX, 2, fd, 0)
libc.mmap(pointer(base + PAGE), PAGE, RW, 0x12, fd, PAGE)
ctypes.memset(base + PAGE + 101, 5, 1)
libc.mprotect(pointer(base + PAGE), PAGE, RX)
base = libc.mremap(pointer(base), 2 * PAGE, 2 * PAGE, 3, pointer(libc.mmap(0, 2 * PAGE, 0, 0x22, -1, 0)))
before = run(base)
libc.mprotect(pointer(base), 2 * PAGE, RWX)
print(before, run(base))
"""
    assert output_of(simclock, {"run": python(script), "cpu": "free"}) == "5 5"


GENERATE = """
import mmap
fd, before = os.open("/dev/shm/code", os.O_RDWR | os.O_CREAT), os.statvfs("/dev/shm").f_bfree
os.ftruncate(fd, 512 * PAGE)
own, alias = mmap.mmap(fd, 0, prot=RWX), mmap.mmap(fd, 0)
base, draw, pages = ctypes.addressof(ctypes.c_char.from_buffer(own)), random.Random(1), set()
source = os.memfd_create("source")
for turn in range(1000):
    pages.add(page := draw.randrange(40) * 3)
    # It stores to its own next instruction, whose operand it returns.
    at, value = page * PAGE, turn % 100
    code = bytes.fromhex(f"c60501000000{value:02x} 6a7f 58 c3" if turn % 3 else f"6a{value:02x} 58 c3")
    way = draw.randrange(4)
    if way < 2:
        (own, alias)[way][at : at + len(code)] = code
    elif way == 2:
        os.pwrite(fd, code, at)
    else:
        os.pwrite(source, code, 0), os.preadv(source, [memoryview(own)[at : at + len(code)]], 0)
    assert run(base + at) == value
    if turn % 7 == 0:
        own.madvise(mmap.MADV_REMOVE, at, PAGE), pages.remove(page)
    time.sleep(0.001)
print(before - os.statvfs("/dev/shm").f_bfree - len(pages))
"""


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
def test_code_that_is_generated_in_memory_takes_room(simclock, cpu):
    assert output_of(simclock, {"run": python(GENERATE), "cpu": cpu}) == "0"


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_restore_keeps_the_room_of_generated_code(simclock, cpu):
    scenario = {"duration": "10s", "guests": {"a": {"run": python(GENERATE), "cpu": cpu}}}
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario))


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_writable_page_of_a_files_code_hides_the_host_and_follows_its_file_afterwards(simclock, cpu):
    script = """
fd = os.memfd_create("code")
os.write(fd, bytes.fromhex("31c9 0f01d0 0400 c3"))  # xgetbv, plus a constant
code = libc.mmap(0, PAGE, RX, 2, fd, 0)
for added, protection in enumerate([RWX, RX, RWX]):
    assert libc.mprotect(pointer(code), PAGE, protection) == 0
    print(run(code))
    os.pwrite(fd, bytes([added + 1]), 6)
ctypes.memset(code + 6, 10, 1)
os.pwrite(fd, bytes([20]), 6)
print(run(code))
"""
    assert output_of(simclock, {"run": python(script), "cpu": cpu}).split() == ["7", "8", "9", "17"]

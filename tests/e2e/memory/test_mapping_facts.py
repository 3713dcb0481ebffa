"""What mincore, maps and locking say of mappings."""


import pytest

from support.open_bugs import beside_linux, output_of
from support.python_guests import BOTH_KINDS, answer_to, python

pytestmark = pytest.mark.usefixtures("vm_kernel")


@beside_linux("past 4,096 runs of pages, only some stores are seen")
def test_mincore_shows_very_many_scattered_shared_pages_of_zeros(simclock, kind):
    script = """
view, resident = mmap.mmap(-1, 12000 * 4096), ctypes.create_string_buffer(12000)
for page in range(0, 12000, 2):
    view[page * 4096] = 0
assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), resident) == 0
print(sum(byte & 1 for byte in resident.raw[::2]))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "6000"


@BOTH_KINDS
def test_a_mapping_is_one_line_of_maps_again_once_no_part_of_it_is_code(simclock, kind):
    script = """
view = mmap.mmap(uncached_file(4), 0)
for protection in (mmap.PROT_READ | mmap.PROT_EXEC, mmap.PROT_READ | mmap.PROT_WRITE):
    assert libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(view)), 4096, protection) == 0
print(open("/proc/self/maps").read().count("/data\\n"))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "1"


@BOTH_KINDS
def test_adjacent_parts_of_a_file_that_two_calls_mapped_are_one_line_of_maps(simclock, kind):
    script = """
MAP_FIXED = 0x10
file = uncached_file(4)
view = mmap.mmap(file, 0)
second_page = ctypes.byref(ctypes.c_char.from_buffer(view, 4096))
libc.mmap(second_page, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED, file, 4096)
print(open("/proc/self/maps").read().count("/data\\n"))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "1"


@BOTH_KINDS
def test_shm_lock_heeds_the_limit_on_locked_memory(simclock, kind):
    script = """
import resource
SHM_LOCK = 11
resource.setrlimit(resource.RLIMIT_MEMLOCK, (4096, 4096))
print(libc.shmctl(libc.shmget(0, 1 << 20, 0o600), SHM_LOCK, None))
"""
    assert answer_to(simclock, kind, script) == "-1"


def test_a_guest_cannot_lock_more_of_a_file_than_its_memory(simclock):
    script = """
file = os.open("data", os.O_RDWR | os.O_CREAT)
for _ in range(96):
    os.write(file, b"x" * (1 << 20))
view = mmap.mmap(file, 0)
print("locking", flush=True)
print(libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view)))
"""
    said = output_of(simclock, {"cpu": "free", "memory": "64MiB", "expect": "any", "run": python(script)}).split()
    assert said == ["locking"]

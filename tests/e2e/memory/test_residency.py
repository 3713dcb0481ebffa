"""Locks, residency and holes in memory, beside Linux."""

import pytest

from support.open_bugs import on_the_way, output_of
from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import resource
def start_of(view):
    return ctypes.byref(ctypes.c_char.from_buffer(view))

def is_resident(view):
    resident = ctypes.c_ubyte()
    assert libc.mincore(start_of(view), 4096, ctypes.byref(resident)) == 0
    return resident.value & 1 == 1
"""

# Each prints True on Linux. Those of locks ask through a second mapping, as a locked one is always called resident.
CASES = {
    "mincore_shows_a_shared_page_of_zeros": """
view = mmap.mmap(-1, 4096)
view[0] = 0
print(is_resident(view))
""",
    "mlock_keeps_to_its_limit": """
resource.setrlimit(resource.RLIMIT_MEMLOCK, (4096, 4096))
view = mmap.mmap(-1, 8192)
print(libc.mlock(start_of(view), 8192) == -1)
""",
    "a_locked_page_stays_in_the_cache": """
file = uncached_file()
view = mmap.mmap(file, 4096)
assert libc.mlock(start_of(view), 4096) == 0 and is_resident(view)
other = os.open("other", os.O_RDWR | os.O_CREAT)
for _ in range(200):
    os.write(other, bytes(1 << 20))
    os.fsync(other)
print(is_resident(mmap.mmap(file, 4096)))
""",
    "mlockall_populates": """
MCL_CURRENT = 1
file = uncached_file()
view = mmap.mmap(file, 4096)
assert libc.mlockall(MCL_CURRENT) == 0
print(is_resident(mmap.mmap(file, 4096)))
""",
    "a_file_in_memory_shows_its_holes": """
file = os.open("/dev/shm/sparse", os.O_RDWR | os.O_CREAT)
os.pwrite(file, b"x", 8 << 20)
print(os.lseek(file, 0, os.SEEK_HOLE) == 0)
""",
}


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("name", CASES)
def test_what_a_program_is_told(simclock, name, kind):
    # Only root may lock all of Python.
    user = {"user": "root"} if name == "mlockall_populates" else {}
    guest = {"kind": kind, "cpu": "free", "memory": "128MiB", "run": python(PRELUDE + CASES[name]), **user}
    assert output_of(simclock, guest) == "True"


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_datagram_waits_for_the_disk_to_read_its_bytes(simclock, kind):
    script = """
import socket
view, end = mmap.mmap(uncached_file(), 4096), socket.socket(type=socket.SOCK_DGRAM)
end.connect(("b", 9))
time.sleep(2)
end.send(memoryview(view)[:9])
"""
    guests = {"a": {"kind": kind, "cpu": "free", "run": python(script)}, "b": {"run": "sleep 5"}}
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"latency": "1s"}}}]
    with on_the_way():
        run = simclock.run({"duration": "60s", "guests": guests, "events": events})
        [sent] = [row["sent_ns"] for row in run.trace() if row["src"] == "a"]
    assert sent > 3e9


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_mincore_shows_a_shared_page_of_zeros_where_faults_are_seen(simclock, cpu):
    script = PRELUDE + CASES["mincore_shows_a_shared_page_of_zeros"]
    assert output_of(simclock, {"cpu": cpu, "run": python(script)}) == "True"

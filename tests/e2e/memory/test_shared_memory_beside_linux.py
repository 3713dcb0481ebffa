"""Memory that is no process's own counts against `memory`, and the OOM killer takes only whom it must."""

import pytest

from support.open_bugs import output_of
from support.python_guests import BOTH_KINDS, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

FILLS = {
    "anonymous": "views = [fill(mmap.mmap(-1, MB)) for _ in range(size)]",
    "memfd": "file = os.memfd_create('a'); os.ftruncate(file, size * MB); fill(mmap.mmap(file, 0))",
    "segment": "id = libc.shmget(0, size * MB, 0o10600); at = libc.shmat(id, None, 0); libc.shmctl(id, 0, None); "
    "ctypes.memset(at, 1, size * MB)",
    "deleted": "own = b'x' * 20 * MB; file = os.open('/spool', os.O_RDWR | os.O_TMPFILE); "
    "os.posix_fallocate(file, 0, size * MB)",
}


@BOTH_KINDS
@pytest.mark.parametrize("fill", FILLS)
def test_only_the_process_that_fills_the_memory_is_killed_and_its_room_comes_back(simclock, kind, fill):
    script = f"""
MB, libc.shmat.restype = 1 << 20, ctypes.c_void_p
def fill(view):
    for _ in range(len(view) // MB):
        view.write(b"x" * MB)
    return view
ballast = b"x" * 8 * MB
for size in 50, 200, 50:
    if os.fork() == 0:
        del ballast
        {FILLS[fill]}
        time.sleep(0.5)
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    guest = {"kind": kind, "cpu": "free", "memory": "128MiB", "mounts": {"/spool": {"tmpfs": True, "size": "1GiB"}}}
    assert output_of(simclock, guest | {"run": python(script)}).split() == ["0", "-9", "0"]


@BOTH_KINDS
def test_shared_memory_counts_against_the_limit(simclock, vm_kernel, kind):
    script = """
if os.fork() == 0:
    views = [mmap.mmap(-1, 1 << 20) for _ in range(200)]
    for view in views:
        view.write(b"x" * len(view))
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    assert output_of(simclock, {"kind": kind, "cpu": "free", "memory": "128MiB", "run": python(script)}) == "-9"


@BOTH_KINDS
@pytest.mark.parametrize("flush, fate", [("1.2s", "0"), ("9s", "-9")])
def test_the_oom_killer_waits_a_while_for_a_victim_that_is_in_a_sync(simclock, kind, flush, fate):
    script = """
def fill_and_sync():
    view = mmap.mmap(-1, 90 << 20)
    for _ in range(90):
        view.write(b"x" * (1 << 20))
    uncached_file()
def grow():
    time.sleep(1)
    own = b"x" * (45 << 20)
    time.sleep(4)
children = [os.fork() or (work(), os._exit(0)) for work in (fill_and_sync, grow)]
print(*(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for child in children))
"""
    guest = {"kind": kind, "cpu": "free", "memory": "128MiB", "disk": {"fsync": flush, "spread": 0}}
    assert output_of(simclock, guest | {"run": python(script)}).split() == ["-9", fate]

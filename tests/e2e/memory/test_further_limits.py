"""Limits that need root, or a guest's `memory`. The conformance programs have the others."""

import pytest

from support.open_bugs import output_of
from support.python_guests import python


@pytest.mark.parametrize(
    "steps, fits",
    [
        ("lock(), use(0, 96)", False),
        ("lock(), use(0, 16)", True),
        ("use(0, 96), lock(), use(0, 1)", True),
        ("lock(), [(use(at, 8), view.madvise(MADV_DONTNEED_LOCKED)) for at in range(0, 96, 8)]", True),
        ("[(lock(), use(at, 8), libc.munlockall()) for at in range(0, 96, 8)]", True),
        ("view = mmap.mmap(file, 40 << 20, mmap.MAP_PRIVATE); lock(); view[::4096] = bytes(10240)", True),
    ],
    ids=["all", "some", "used before", "dropped", "unlocked", "copied"],
)
def test_pages_that_are_locked_as_they_are_used_count_against_memory(simclock, steps, fits):
    script = f"""
MLOCK_ONFAULT, MADV_DONTNEED_LOCKED = 1, 24
file = os.open("data", os.O_RDWR | os.O_CREAT)
for _ in range(96):
    os.write(file, b"x" * (1 << 20))
view = mmap.mmap(file, 0)
def lock():
    assert libc.mlock2(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), MLOCK_ONFAULT) == 0
def use(first_mib, count):
    view[first_mib << 20 : first_mib + count << 20 : 4096]
{steps}
"""
    output_of(simclock, {"cpu": "free", "memory": "64MiB", "expect": 0 if fits else "SIGKILL", "run": python(script)})


@pytest.mark.parametrize("rest, said", [("None", "warned"), ("time.sleep(0.001)", "spared")])
def test_a_real_time_thread_that_never_waits_meets_its_limit(simclock, rest, said):
    script = f"""
import resource, signal, time
signal.signal(signal.SIGXCPU, lambda *_: (print("warned", flush=True), os._exit(0)))
resource.setrlimit(resource.RLIMIT_RTTIME, (20_000, 900_000))
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
for _ in range(5):
    end = time.monotonic() + 0.008
    while time.monotonic() < end:
        pass
    {rest}
print("spared")
"""
    assert output_of(simclock, {"user": "root", "run": python(script)}) == said

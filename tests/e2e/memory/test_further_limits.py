"""Limits that need root, or a guest's `memory`. The conformance programs have the others."""

import pytest

from support.open_bugs import output_of
from support.python_guests import python


@pytest.mark.parametrize("used_mib, said", [(16, ["0", "used"]), (96, ["0"])])
def test_pages_that_are_locked_as_they_are_used_count_against_memory(simclock, used_mib, said):
    script = f"""
MLOCK_ONFAULT = 1
file = os.open("data", os.O_RDWR | os.O_CREAT)
for _ in range(96):
    os.write(file, b"x" * (1 << 20))
view = mmap.mmap(file, 0)
print(libc.mlock2(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), MLOCK_ONFAULT), flush=True)
view[: {used_mib} << 20 : 4096]
print("used")
"""
    guest = {"cpu": "free", "memory": "64MiB", "expect": "any", "run": python(script)}
    assert output_of(simclock, guest).split() == said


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

"""Guests of one worker that run a fixed-address program, as Debian's Python is, share its low addresses."""

import pytest

COUNTER = """
import random, resource, sys, time
mine = random.random()
for _ in range(50):
    sys.mine = mine
    time.sleep(0.001)
    assert sys.mine == mine
print(mine, time.monotonic(), sys.getrefcount(None), resource.getrusage(resource.RUSAGE_SELF))
print(open("/proc/self/maps").read())
"""


def pythons(count, code, **keys):
    guest = {"count": count, "run": [{"command": ["/usr/bin/python3", "-c", code]}], **keys}
    return {"duration": "100s", "guests": {"a": guest}}


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_guest_cannot_tell_that_it_shares_them(simclock, cpu):
    shared, apart = (simclock.run(pythons(3, COUNTER, cpu=cpu, isolate=each), cores=1) for each in (False, True))
    assert len({shared.stdout(f"a{index}") for index in range(3)}) == 3
    assert shared.summary["digest"] == apart.summary["digest"]


def test_a_core_file_holds_the_same_variables_as_if_the_guest_were_alone(simclock):
    def cores(isolate):
        sleepers = pythons(2, "import time\nwhile True: time.sleep(0.01)", core_at="500ms", expect="running")
        sleepers["guests"]["a"]["isolate"] = isolate
        run = simclock.run(sleepers | {"duration": "1s"}, cores=1)
        return [hash(core.read_bytes()) for guest in ("a0", "a1") for core in run.files(guest).glob("*/core")]

    assert len(shared := cores(False)) == 2
    assert shared == cores(True)

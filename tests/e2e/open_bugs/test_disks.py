"""Open bugs of disks and their faults."""

import pytest

from support.open_bugs import on_the_way, open_bug
from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

CORRUPT = {"at": "1s", "corrupt": "a", "files": "data"}
DAMAGE = """
if os.path.exists("data"):
    print(sum(byte not in b"x\\0" for byte in open("data", "rb").read()))
    raise SystemExit
"""


def in_a_vm(reason):
    return pytest.mark.parametrize("kind", ["process", pytest.param("vm", marks=open_bug(reason))])


@on_the_way()
def run_of(simclock, kind, script, *events):
    guest = {"kind": kind, "cpu": "free", "run": python(DAMAGE + script)}
    return simclock.run({"duration": "30s", "guests": {"a": guest}, "events": [CORRUPT, *events]})


@in_a_vm("a page that the disk is reading is locked")
def test_bits_flip_on_time_behind_a_slow_request(simclock, kind):
    script = "file = uncached_file(); time.sleep(0.8); os.pread(file, 1, 0)"
    slow = {"at": "0.5s", "guest": "a", "set": {"disk": {"latency": "2s"}}}
    assert run_of(simclock, kind, script, slow).summary["corrupted"][0]["at_ns"] < 1.001e9

"""A `corrupt` event counts as applied only if its damage is still there to be read after a `kill`."""

import pytest

from support.python_guests import BOTH_KINDS, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

EVENTS = [{"at": "1s", "corrupt": "a", "files": "data"}, {"at": "3s", "kill": "a", "for": "1s"}]
START = """
if os.path.exists("data"):
    print(sum(byte not in b"x\\0" for byte in open("data", "rb").read()))
    raise SystemExit
file, page = os.open("data", os.O_RDWR | os.O_CREAT), b"x" * 4096
"""
# What the first life does, and whether a VM's second finds the damage.
DEEDS = {
    "fills a hole": ("os.ftruncate(file, 4096), os.sync(), os.write(file, page)", False),
    "fills reserved room": ("os.posix_fallocate(file, 0, 4096), os.sync(), os.write(file, page)", False),
    "rewrites": (
        "os.write(file, page), os.sync(), os.ftruncate(file, 0), os.pwrite(file, page, 0)",
        False,
    ),
    "appends later": ("os.write(file, page), os.sync(), time.sleep(2), os.write(file, page)", True),
    "syncs later": ("os.write(file, page), time.sleep(2), os.sync(), os.write(file, page)", True),
}


@BOTH_KINDS
@pytest.mark.parametrize("deed", DEEDS)
def test_damage_is_read_only_if_the_kill_leaves_it(simclock, kind, deed):
    script, is_left = DEEDS[deed]
    is_left |= kind == "process"  # There a flip also hits the bytes that a kill brings back.
    guest = {"kind": kind, "cpu": "free", "run": python(f"{START}{script}, time.sleep(9)")}
    run = simclock.run({"duration": "30s", "guests": {"a": guest}, "events": EVENTS})
    assert len(run.summary["corrupted"]) == 1
    assert (int(run.stdout("a")), run.summary["missed_events"]) == (is_left, not is_left)

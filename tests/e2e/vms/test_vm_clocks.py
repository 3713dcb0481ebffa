"""Only the scenario sets a guest's clocks, so none goes back."""

import pytest

from support.eventful import KINDS, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

SCRIPT = """
    import ctypes, errno, struct
    libc = ctypes.CDLL(None, use_errno=True)
    def timex(modes, offset=0, status=0, constant=0, seconds=0, tick=0):
        fields = struct.pack("Iqqqqiqqqqqq", modes, offset, 0, 0, 0, status, constant, 0, 0, seconds, 0, tick)
        return ctypes.create_string_buffer(fields, 208)
    earlier, later = (struct.pack("qq", int(time.time()) + step, 0) for step in (-100, 100))
    ways = {
        "clock_settime": (227, 0, earlier),
        "a step forward, which a boot would take back": (227, 0, later),
        "settimeofday": (164, earlier, None),
        "a time zone's warp": (164, None, struct.pack("ii", -60, 0)),
        "ADJ_SETOFFSET": (159, timex(0x100, seconds=-100)),
        "clock_adjtime": (305, 0, timex(0x100, seconds=-100)),
        "a leap second": (159, timex(0x10, status=0x10)),
        "the TAI offset": (159, timex(0x80, constant=37)),
        "a slew": (159, timex(0x8001, offset=500000)),
        "a faster tick": (159, timex(0x4000, tick=11000)),
    }
    for way, call in ways.items():
        assert libc.syscall(*call) == -1 and ctypes.get_errno() == errno.EPERM, way
    assert libc.unshare(0x80) == -1, "a time namespace"
    assert libc.syscall(159, timex(0)) >= 0
    for at in (1, 3):
        until(at)
        print(round(time.time() - time.monotonic()), round(time.clock_gettime(time.CLOCK_TAI) - time.time()))
"""


@pytest.mark.parametrize("kind", KINDS)
def test_root_cannot_set_a_clock_but_an_event_can(simclock, kind):
    step = {"at": "2s", "guest": "a", "set": {"clock": {"offset": "50s"}}}
    run = simclock.run({"duration": "9s", "guests": {"a": python(SCRIPT, kind, user="root")}, "events": [step]})
    before, tai_before, after, tai_after = map(int, run.stdout("a").split())
    assert (after - before, tai_before, tai_after) == (50, 0, 0)
    assert sum("setting the clock is not supported" in warning for warning in run.warnings) == 1

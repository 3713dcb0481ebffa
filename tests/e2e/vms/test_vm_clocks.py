"""Only the scenario sets a guest's clocks, so none goes back."""

import pytest

from support.eventful import KINDS, printed_at, python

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


DRIFTING = """
    import select
    disk = os.open("file", os.O_RDWR | os.O_CREAT | os.O_DSYNC)
    for turn in range(99):
        print(time.monotonic(), time.time() - time.monotonic())
        os.write(disk, b"x") if turn % 2 else select.select([], [], [], 1.3)
"""


def test_a_drifting_clock_follows_the_arithmetic_through_changes_a_pause_and_a_power_loss(simclock):
    # The changes come during a sleep, in a pause, while the power is off, and during a write.
    changes = [(0, 0.05), (1, -0.1), (4.2, 0.1), (7.2, -0.03), (9.5, 0.1), (99, 0)]
    events = [{"at": f"{at}s", "guest": "a", "set": {"clock": {"drift": f"{rate:.0%}"}}} for at, rate in changes[1:-1]]
    events += [{"at": "4s", "pause": "a", "for": "500ms"}, {"at": "7s", "kill": "a", "for": "1s"}]
    guest = python(DRIFTING, "vm", clock={"drift": "5%"}, disk={"fsync": "400ms"}, expect="running")
    run = simclock.run({"duration": "14s", "guests": {"a": guest}, "events": events})

    def own_time(true):
        spans = zip(changes, changes[1:])
        return 100 + sum(max(min(true, end) - at, 0) * (1 + rate) for (at, rate), (end, _) in spans)

    lines = [line.split() for line in simclock("logs", run.dir).stdout.splitlines()]
    rows = [(float(true), float(own), float(offset)) for true, *_, own, offset in lines]
    assert len(rows) > 10
    for true, own, offset in rows:
        assert own == pytest.approx(own_time(true), abs=3e-4) and offset == pytest.approx(rows[0][2], abs=1e-4)
    assert rows[1][1] - rows[0][1] == pytest.approx(1.3, abs=0.003)


def test_a_drifting_clock_leaves_the_disk_its_time(simclock):
    script = "os.write(os.open('file', os.O_RDWR | os.O_CREAT | os.O_SYNC), b'x'); os.sync(); print('done')"
    guests = {"a": python(script, "vm", disk={"fsync": "2s"})}

    def end_with(percent):
        events = [{"at": f"{at}s", "guest": "a", "set": {"clock": {"drift": f"{percent * at}%"}}} for at in (1, 2)]
        return printed_at(simclock.run({"duration": "60s", "guests": guests, "events": events}), "a", "done")[0] / 1e9

    steady = end_with(0)
    assert steady > 2.5 and [end_with(5), end_with(-5)] == pytest.approx([steady] * 2, abs=1e-4)

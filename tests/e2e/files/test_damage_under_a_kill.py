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


# What the first life does after the damage, and whether the second reads that.
OVERWRITES = {
    "is undone": ("os.pwrite(file, page, 0)", True),
    "is synced": ("os.pwrite(file, page, 0), os.sync(), os.write(file, page)", False),
    "is a truncation that is undone": ("os.ftruncate(file, 0)", True),
}


@BOTH_KINDS
@pytest.mark.parametrize("deed", OVERWRITES)
def test_damage_that_a_kill_brings_back_is_read(simclock, kind, deed):
    script, is_back = OVERWRITES[deed]
    run = python(f"{START}os.write(file, page), os.sync(), time.sleep(2), {script}, time.sleep(9)")
    run = simclock.run(
        {"duration": "30s", "guests": {"a": {"kind": kind, "cpu": "free", "run": run}}, "events": EVENTS}
    )
    assert (int(run.stdout("a")), run.summary["missed_events"]) == (is_back, not is_back)


@BOTH_KINDS
@pytest.mark.parametrize("is_synced", [False, True])
def test_a_raw_disks_damage_comes_back_too(simclock, kind, is_synced):
    script = f"""
disk, page = os.open("/dev/sdb", os.O_RDWR), b"x" * 4096
if os.path.exists("ran"):
    print(4096 - os.read(disk, 4096).count(b"x"))
    raise SystemExit
os.mknod("ran"), os.write(disk, page), os.fsync(disk), os.sync(), time.sleep(2)
os.pwrite(disk, page, 0), {is_synced} and os.fsync(disk), time.sleep(9)
"""
    guest = {
        "kind": kind,
        "cpu": "free",
        "run": python(script),
        "disks": {"b": {"device": "/dev/sdb", "size": "16MiB"}},
    }
    events = [EVENTS[0] | {"files": "/dev/sdb"}, EVENTS[1]]
    run = simclock.run({"duration": "30s", "guests": {"a": guest}, "events": events})
    assert (int(run.stdout("a")), run.summary["missed_events"]) == (not is_synced, is_synced)

"""A VM keeps to `disk.writeback`."""

import pytest

from support.vm_harness import vm

pytestmark = pytest.mark.usefixtures("vm_kernel")
SET = {"guest": "box", "set": {"disk": {"writeback": "30s"}}}
MAPPED = "import mmap, time; file = open('file', 'r+b'); pages = mmap.mmap(file.fileno(), 0); pages[:3] = b'new'; time.sleep(99)"


def left_by_kill(simclock, script, kill, events=(), **keys):
    guest = vm(
        f"if test -e file; then cat file; else echo old >file; sync; {script}; fi; sleep 99", expect="running", **keys
    )
    events = [*events, {"at": kill, "kill": "box", "for": "1s"}]
    return simclock.run({"duration": "80s", "guests": {"box": guest}, "events": events}).stdout("box").split()


@pytest.mark.parametrize(
    "script, kill",
    [
        ("sleep 3; echo new 1<>file", "33.1s"),
        (f'/usr/bin/python3 -c "{MAPPED}"', "30.1s"),
        ("echo one 1<>file; sleep 31; echo new 1<>file", "61.1s"),
    ],
    ids=["written", "mapped", "again"],
)
def test_a_write_is_saved_as_soon_as_it_is_old_enough(simclock, script, kill):
    assert left_by_kill(simclock, script, kill, disk={"writeback": "30s"}) == ["new"]


def test_a_younger_write_is_still_lost(simclock):
    assert left_by_kill(simclock, "sleep 20; echo new 1<>file", "49s", disk={"writeback": "30s"}) == ["old"]


@pytest.mark.parametrize(
    "event, left", [({"at": "2s"}, "new"), ({"at": "39s"}, "new"), ({"at": "2s", "for": "9s"}, "old")]
)
def test_an_event_that_sets_it_holds_for_earlier_writes(simclock, event, left):
    sysctl = {"vm.dirty_writeback_centisecs": 0}
    assert left_by_kill(simclock, "echo new 1<>file", "39.1s", [{**SET, **event}], sysctl=sysctl) == [left]


def test_it_counts_from_the_change_of_a_name_too(simclock):
    script = "sleep 1; mv file other; mv other file; sleep 19; echo new 1<>file"
    assert left_by_kill(simclock, script, "31.2s", disk={"writeback": "30s"}) == ["new"]

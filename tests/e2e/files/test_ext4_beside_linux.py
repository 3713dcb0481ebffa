"""What a power loss leaves, and when writes wait, beside Linux's own ext4 in a VM."""

import json
import os
import shutil

import pytest

from support.harness import PROGRAMS

pytestmark = pytest.mark.usefixtures("vm_kernel")

KINDS = ["vm", "process"]
# For a longer hunt, set this to the number of power losses in each of four guests.
BOOTS = int(os.environ.get("DRAWN_POWER_LOSSES", 5))


def drawn_outcomes(run):
    for index in range(4):
        lines = list(map(json.loads, run.stdout(f"g{index}").splitlines()))
        for changes, outcome in zip(lines[::2], lines[1::2]):
            left = {name: b"".join(bytes([byte]) * n for byte, n in runs) for name, runs in outcome["left"].items()}
            yield changes["done"], left


def test_drawn_changes_leave_what_ext4_leaves(simclock):
    shutil.copy(PROGRAMS / "files/drawn_changes.py", simclock.folder)
    guest = {"count": 4, "run": "./drawn_changes.py {{index}}", "cpu": "free", "expect": "any"}
    events = [{"at": f"{second + 1}s", "kill": "g", "for": "100ms"} for second in range(BOOTS)]
    scenarios = [
        {"duration": f"{BOOTS + 0.9}s", "guests": {"g": {**guest, "kind": kind}}, "events": events} for kind in KINDS
    ]
    runs = [simclock.start(scenario, cores=4) for scenario in scenarios]
    linux, ours = (list(drawn_outcomes(run.wait(timeout=60 * BOOTS))) for run in runs)
    assert len(linux) == len(ours) == 4 * BOOTS
    for (done, expected), (_, left) in zip(linux, ours):
        assert left.keys() == expected.keys(), done
        for name, data in left.items():
            # ext4 may save the size that an append gave a page, without the bytes. Only `crash: torn` does that.
            assert len(data) <= len(expected[name]) <= -(-len(data) // 4096) * 4096, (name, done)
            # A VM's disk has no cache to lose, so it keeps pages that were overwritten in place since the last flush.
            if done[-1:] == [["fsync"]]:
                assert data.ljust(len(expected[name]), b"\0") == expected[name], (name, done)


@pytest.mark.parametrize(
    "steps, left",
    [
        ("echo new > tmp; mv tmp conf; SYNC", "new"),
        ("echo new > conf; SYNC", "new"),
        ("echo new > tmp; mv tmp conf; echo later >> conf; SYNC", "new"),
        ("echo new > tmp; sleep 40; mv tmp conf; SYNC", "new"),
        ("echo new > tmp; mv tmp conf; SYNC; echo newer > tmp; mv tmp conf", "new"),
        ("(echo new; head -c 80M /dev/zero) > tmp; mv tmp conf; sync .", "new"),
        ("rm conf; echo new | dd of=conf oflag=nocache status=none; echo later >> conf; SYNC", "new"),
        ("echo new > tmp; mv tmp conf", "old"),
        ("echo new > tmp; rm conf; mv tmp conf; SYNC", ""),
        ("exec 3> conf; echo new >&3; SYNC", ""),
    ],
)
def test_a_file_that_is_replaced_with_no_sync_is_saved_by_the_next_commit(simclock, steps, left):
    steps = steps.replace("SYNC", "echo entry >> log; sync log")
    script = f"[ -e conf ] && exec head -c 3 conf; echo old > conf; sync; {steps}; sleep 99"
    guests = {"a": {"run": ["sh", "-c", script], "cpu": "free"}}
    run = simclock.run({"duration": "60s", "guests": guests, "events": [{"at": "50s", "kill": "a", "for": "1s"}]})
    assert run.stdout("a") == left


@pytest.mark.parametrize("kind", KINDS)
def test_a_commit_saves_a_page_that_was_zeroed_in_part(simclock, kind):
    script = """
        [ -e log ] && exec head -qc 3 cut grown gapped punched plain
        for name in cut grown gapped punched plain; do echo older > $name; done; sync
        for name in cut grown gapped punched plain; do printf new 1<> $name; done
        truncate -s 4 cut; truncate -s 9000 grown; echo | dd of=gapped seek=20 conv=notrunc status=none
        fallocate --punch-hole -o 4 -l 1 punched
        echo entry > log; sync log; sleep 99
    """
    guests = {"a": {"kind": kind, "run": ["sh", "-c", script], "cpu": "free"}}
    run = simclock.run({"duration": "9s", "guests": guests, "events": [{"at": "2s", "kill": "a", "for": "1s"}]})
    assert run.stdout("a") == "new" * 4 + "old"


SLOW = {"bandwidth": "10MBps", "latency": "2ms"}
SPINNING = {"bandwidth": "100MBps", "latency": "8ms", "fsync": "20ms"}


def test_writes_wait_behind_a_commit_about_as_long_as_on_linux(simclock):
    shutil.copy(PROGRAMS / "files/changes_beside_syncs.py", simclock.folder)
    bulk = {"command": "dd if=/dev/zero of=/tmp/big bs=1M count=25 conv=fsync status=none", "start": "500ms"}
    shapes = {
        "append-beside-bulk": (SLOW, "append fdatasync log", [bulk]),
        "append": (SPINNING, "append fdatasync log", []),
        "other-file": (SPINNING, "append fdatasync other", []),
        "create": (SPINNING, "create fdatasync other", []),
        "overwrite-fsync": (SPINNING, "overwrite fsync log", []),
        "overwrite": (SPINNING, "overwrite fdatasync log", []),
    }
    guests = {
        f"{kind}-{name}": {
            "kind": kind,
            "cpu": "free",
            "disk": disk,
            "run": [f"./changes_beside_syncs.py {words}", *more],
        }
        for kind in KINDS
        for name, (disk, words, more) in shapes.items()
    }
    run = simclock.run({"duration": "20s", "guests": guests}, cores=4)
    waits = {name: [float(run.stdout(f"{kind}-{name}")) for kind in KINDS] for name in shapes}
    # An overwrite needs no commit for its fdatasync, so it hardly waits.
    assert max(waits.pop("overwrite")) < 0.01
    for name, (linux, ours) in waits.items():
        assert linux > 0.03 and linux / 3 < ours < linux * 3, (name, linux, ours)

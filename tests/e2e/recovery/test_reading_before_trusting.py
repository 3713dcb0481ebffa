"""Nothing rests on a stored file that has not been read."""

import os
import time

from support.disk_faults import DiskFault
from support.harness import Run, wait_for
from support.images import busybox_image, file
from support.recovering import run_to, until
from support.rot import zero


def test_an_image_is_read_again_before_the_end_is_saved(simclock, make_rig):
    rig = make_rig(3)
    unread = os.urandom(1 << 20)
    guest = {"image": busybox_image(simclock, file("unread", unread), cmd=["sleep", "2"])}
    with simclock.held_at(1):
        run = rig.start({"duration": "3s", "guests": {"a": guest}}, host_timeout="1h")
        until(run, lambda line: line["saved_until_ns"] == 1e9)
        copy = max(rig.data(1).glob("runs/*/sent/*"), key=lambda each: each.stat().st_size)
        sound = copy.read_bytes()
        zero(copy, sound.index(unread[500_000:500_032]), 200_000)
    assert run.wait().summary["copies"] == 2
    assert "is gone or damaged" in run.said


def test_resume_starts_no_guest_until_it_has_read_what_lies_before_its_bookmark(simclock):
    ticker = {"run": ["sh", "-c", "for tick in $(seq 45); do sleep 0.1; echo; done"]}
    scenario = {"duration": "5s", "guests": {"bulk": {"run": "head -c 20M /dev/zero", "cpu": "free"}, "a": ticker}}
    with simclock.held_at(2) as gate:
        run = run_to(run_to(simclock.start(scenario, hosts=2, checkpoint_every="100ms"), gate, 2), gate, 3)
        wait_for((run.dir / "records/bookmark").exists, "a bookmark")
        run.process.kill()
        run.wait(None)
    fault = DiskFault(simclock).begin("open", "*/guests/a/stdout", times=1)
    resumed = Run(simclock, run.dir, ["resume", run.dir], fault.wrapper)
    wait_for(lambda: fault.has_struck, "the reading")
    time.sleep(3)
    assert resumed.progress[-1]["virtual_ns"] <= 3e9
    fault.end()
    resumed.wait().verify()

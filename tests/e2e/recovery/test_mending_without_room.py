"""A host must mend a file, and its disk has no room for the mended one."""

import os
import shutil

from support.harness import wait_for
from support.host_folders import folder_of
from support.rot import zero

LOUD = {"host": 1, "expect": "running", "run": ["sh", "-c", "head -c 30M /dev/urandom; sleep 9"]}
SCENARIO = {"duration": "2s", "guests": {"loud": LOUD}}


def test_a_repair_that_has_no_room_to_mend_a_log_hangs_nothing(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(1):
        run = rig.start(SCENARIO, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        run.process.kill()
        run.wait(None)
    [log] = folder_of(rig, 1, run).glob("records/*-host1.log")
    [partner] = [host for host in (0, 2) if (folder_of(rig, host, run) / "records" / log.name).exists()]
    rig.kill_agent(partner)
    zero(log, 12345, 1000)
    rig.resize_disk(1, shutil.disk_usage(rig.data(1)).used + (20 << 20))
    assert "host1: its disk has no room" in rig.resume(run.dir).wait(1).summary["reason"]
    rig.mend()
    assert rig.resume(run.dir).wait().digest == simclock.run(SCENARIO, hosts=2).digest


def test_a_new_copy_of_a_sent_file_leaves_the_disk_its_reserve(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(10 << 20))
    rig = make_rig(2)
    run = rig.start({"duration": "1s", "guests": {"g": {"files": ["data"], "run": "true"}}}).wait()
    [copy] = folder_of(rig, 1, run).glob("sent/*")
    copy.unlink()
    rig.resize_disk(1, shutil.disk_usage(rig.data(1)).used + (30 << 20))
    assert rig.collect(run.dir).wait().summary["copies"] == 1 and not list(copy.parent.iterdir())
    rig.free_disk(1)
    simclock.expects_repairs = True
    assert rig.collect(run.dir).wait().summary["copies"] == 2

"""Damage to a log that changes neither its size nor its times."""

from disk_faults import rot
from harness import wait_for
from open_bugs import on_the_way, open_bug
from test_disk_errors import talkers
from test_saved_copies import folder_of


def stamp_of(file):
    status = file.stat()
    return status.st_size, status.st_ctime_ns


@open_bug("a commit looks only at a log's size and times")
def test_what_is_saved_after_a_copy_has_rotted_outlives_one_host(simclock, make_rig):
    with on_the_way(), simclock.held_at(1) as gate:
        rig = make_rig(3)
        # No patrol comes first.
        run = rig.start(talkers(), checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        [copy] = [log for host in (1, 2) for log in folder_of(rig, host, run).glob("records/*-host0.log")]
        before = stamp_of(copy)
        rot(copy, 100)
        assert stamp_of(copy) == before
        gate.move_to(2 * 10**9)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the next gate")
        run.process.kill()
        run.wait(None)
    others = rig.cluster_file([1, 2])
    again = rig.collect(simclock.fresh_path("results"), cluster=others, run=run.summary["run"]).wait(None)
    assert again.status == 0 and again.summary["saved_until_ns"] == 2e9, again.said

"""What a `resume` that cannot go on leaves behind."""

import os
import shutil

from support.disk_faults import DiskFault
from support.harness import wait_for
from support.host_folders import folder_of
from support.lost_copies import spread, stopped_at_a_checkpoint


def test_a_resume_that_finds_every_host_empty_claims_no_second_copy(make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread())
    assert run.summary["copies"] == 2
    for host in rig.hosts:
        shutil.rmtree(folder_of(rig, host, run))
        rig.start_agent(host)
    assert "no majority" in rig.resume(run.dir).wait(1).said
    assert run.summary["copies"] == 1


def test_nor_does_one_in_a_folder_that_collect_has_made(simclock, make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread())
    for host in rig.hosts:
        rig.start_agent(host)
    folder = simclock.fresh_path("results")
    collected = rig.collect(folder, run=run.summary["run"]).wait()
    assert collected.summary["copies"] == 2
    for host in rig.hosts:
        rig.kill_agent(host)
        shutil.rmtree(folder_of(rig, host, run))
        rig.start_agent(host)
    assert rig.resume(folder).wait(1).summary["copies"] == 1


def test_a_try_at_a_new_run_that_is_killed_leaves_nothing_on_the_hosts(simclock, make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread())
    rig.start_agent(0)
    fault = DiskFault(simclock).begin("sync", "*/vote.partial")
    rig.start_agent(1, fault.wrapper)
    trying = rig.resume(run.dir, as_new_run=True, host_timeout="1h")
    wait_for(lambda: fault.has_struck, "the new run's election")
    trying.process.kill()
    trying.wait(None)
    fault.end()
    rig.resume(run.dir).wait()
    assert os.listdir(rig.data(0) / "runs") == [run.summary["run"]]

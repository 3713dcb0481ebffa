"""Disks that are restored from snapshots, after their run has gone on and been stopped."""

import shutil

import pytest

from support.harness import Run
from support.open_bugs import on_the_way
from support.recovering import run_to
from support.rig import DESKS, PORT
from support.tickers import TICKERS


def test_resume_does_not_go_on_from_a_snapshot_of_when_the_run_had_two_hosts(simclock, make_rig):
    def change(*words):
        Run(simclock, run.dir, ["hosts", run.dir, *words], rig._inside(DESKS[0])).wait()

    with on_the_way(), simclock.held_at(1) as gate:
        rig = make_rig(3)
        first_hosts = rig.cluster_file([0, 1])
        run = run_to(rig.start(TICKERS, cluster=first_hosts, checkpoint_every="100ms"), gate, 1)
        run.process.terminate()
        run.wait(1)
        rig.kill_agent(0)
        snapshot = shutil.copytree(rig.data(0), simclock.folder / "snapshot", ignore=shutil.ignore_patterns("scratch"))
        rig.start_agent(0)
        run = run_to(rig.resume(run.dir, cluster=first_hosts), gate, 2)
        change("add", f"{rig.address(2)}:{PORT}")
        change("drain", "host1")
        run.process.terminate()
        run.wait(1)
        for host in 0, 1:
            rig.kill_agent(host)
            shutil.rmtree(rig.data(host))
        shutil.copytree(snapshot, rig.data(0))
        rig.start_agent(0)
    refused = rig.resume(simclock.fresh_path("results"), cluster=first_hosts, run=run.summary["run"]).wait(1)
    assert "does not show that its disk is up to date" in refused.summary["reason"]


@pytest.mark.parametrize("detached", [False, True])
def test_a_run_goes_on_from_a_whole_history_if_the_longer_has_lost_a_log(simclock, make_rig, detached):
    def stop_at(run, seconds):
        run_to(run, gate, seconds).process.terminate()
        return run.wait(1)

    with on_the_way(), simclock.held_at(1) as gate:
        rig = make_rig(3)
        first = stop_at(rig.start(TICKERS, checkpoint_every="100ms"), 1)
        rig.kill_agent(1)
        rig.kill_agent(2)
        snapshot = shutil.copytree(rig.data(1), simclock.folder / "snapshot", ignore=shutil.ignore_patterns("scratch"))
        rig.start_agent(1)
        second_folder = shutil.copytree(first.dir, simclock.fresh_path("results"))
        stop_at(rig.resume(first.dir), 3)
        rig.kill_agent(0)
        rig.kill_agent(1)
        shutil.rmtree(rig.data(1))
        shutil.copytree(snapshot, rig.data(1))
        for log in rig.data(0).glob("runs/*/records/*.log"):
            log.unlink()
        rig.start_agent(1)
        rig.start_agent(2)
        gate.move_to(2 * 10**9)
        stop_at(rig.resume(second_folder), 2)
        rig.start_agent(0)
    run = rig.resume(second_folder, detach=detached or None).wait()
    if detached:
        run = rig.command("attach", second_folder, second_folder).wait()
    assert run.digest == simclock.run(TICKERS).digest

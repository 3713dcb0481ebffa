"""host0 is restored from when its run had two hosts. The run has since grown, gone on and been stopped."""

import shutil

from support.harness import Run
from support.open_bugs import on_the_way, open_bug
from support.recovering import run_to
from support.rig import DESKS, PORT
from support.tickers import TICKERS


@open_bug("it sees just what it would if host1 had died, and must then go on")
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
    rig.resume(simclock.fresh_path("results"), cluster=first_hosts, run=run.summary["run"]).wait(1)

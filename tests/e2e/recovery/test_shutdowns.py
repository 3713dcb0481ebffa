"""A cluster whose agents get SIGTERM one after another."""

from support.harness import wait_for
from support.open_bugs import on_the_way, open_bug
from support.recovering import run_to
from support.tickers import TICKERS


@open_bug("host0 breaks the tie of the last two voters, so it may have gone on alone")
def test_a_run_goes_on_without_its_first_host_after_a_shutdown_host_by_host(simclock, make_rig):
    with on_the_way(), simclock.held_at(1) as gate:
        rig = make_rig(3)
        run = run_to(
            rig.start(TICKERS, cluster=rig.cluster_file([0, 1], spares=[2]), checkpoint_every="100ms"), gate, 1
        )
        rig.agents[2].terminate()
        assert rig.agents[2].wait(120) == 0
        run.process.terminate()
        run.wait(1)
        for host in 0, 2:
            rig.kill_agent(host)
        rig.start_agent(2)
    rig.resume(run.dir).wait(0)


@open_bug("a command may have gone on with host0 alone, which the other two cannot rule out")
def test_resume_goes_on_with_the_host_that_its_command_had_given_up(simclock, make_rig):
    with on_the_way():
        rig = make_rig(3)
        with simclock.held_at(2) as gate:
            run = run_to(
                rig.start(TICKERS, cluster=rig.cluster_file([0, 1], spares=[2]), checkpoint_every="100ms"), gate, 2
            )
            rig.kill_agent(2)
            wait_for(lambda: run.hosts[2]["state"] == "lost", "two voters")
            run.process.terminate()
            run.wait(1)
        rig.kill_agent(0)
        rig.start_agent(2)
    rig.resume(run.dir).wait(0)

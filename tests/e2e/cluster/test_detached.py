"""Runs that are left to their hosts."""

import contextlib
import shutil

import pytest

from support.harness import Run, wait_for
from support.rig import DESKS
from support.tickers import TICKERS, check_result


def detach(rig, scenario=TICKERS, host_timeout="2s"):
    started = rig.start(scenario, detach=True, checkpoint_every="100ms", host_timeout=host_timeout).wait()
    assert started.said.splitlines()[-1] == started.summary["run"]
    return started


def attach(rig, started):
    """From another machine, which has nothing but the id."""
    folder = rig.tool.fresh_path("attached")
    return rig.command("attach", folder, folder, desk=DESKS[1], run=started.summary["run"])


def await_checkpoint(run, seconds):
    wait_for(
        lambda: run.status is not None or any(line["checkpoint_ns"] == seconds * 1e9 for line in run.progress), "it"
    )
    assert run.status is None, run.said


def coordinators(rig, started):
    """The hosts that coordinate the run, or have done so."""
    return [host for host in rig.hosts if (rig.data(host) / "runs" / started.summary["run"] / "coordinator").exists()]


@contextlib.contextmanager
def halfway(rig, **options):
    """Holds a run at a checkpoint. Nobody is attached to it any more."""
    with rig.tool.held_at(2):
        watcher = attach(rig, detach(rig, **options))
        await_checkpoint(watcher, 2)
        watcher.process.kill()
        watcher.process.wait()
        yield watcher


def test_a_detached_run_needs_nothing_of_the_machine_that_began_it(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(2):
        started = detach(rig)
        rig.split([DESKS[0]], rig.hosts)
        assert "left to its hosts" in simclock("status", started.dir).stdout
        attached = attach(rig, started)
        await_checkpoint(attached, 2)
        output = attached.dir / "guests/a0/stdout"
        wait_for(lambda: output.exists() and output.read_text(), "output in mid-run")
        assert sum(host["guests"] for host in attached.hosts) == 4
    check_result(simclock, attached)
    assert attached.summary["status"] == "completed" and attached.summary["wall_seconds"] > 0
    wait_for(lambda: not coordinators(rig, started), "the coordinator's own folder to go")
    check_result(simclock, attach(rig, started))


@pytest.mark.parametrize("fault", ["killed", "paused", "cut off", "full disk", "wiped"])
def test_another_host_takes_over_from_a_lost_coordinator(simclock, make_rig, fault):
    rig = make_rig(4)
    with halfway(rig) as started:
        lost = started.summary["coordinator"]
        victim = next(host for host in rig.hosts if lost.startswith(rig.address(host)))
        if fault == "paused":
            rig.pause(victim)
        elif fault == "cut off":
            rig.split([victim], [host for host in rig.hosts if host != victim])
        elif fault == "full disk":
            rig.fill_disk(victim)
        else:
            rig.kill_agent(victim)
        if fault == "wiped":
            shutil.rmtree(rig.data(victim))
            rig.start_agent(victim)
        wait_for(lambda: set(coordinators(rig, started)) - {victim}, "a successor")
        attached = attach(rig, started)
        wait_for(lambda: attached.progress and attached.summary["coordinator"] not in ("", lost), "its name")
        if fault == "paused":
            rig.unpause(victim)
    check_result(simclock, attached)
    assert attached.summary["recoveries"][-1]["resumed_from_ns"] >= 2e9


def test_a_detached_run_goes_on_after_every_agent_has_restarted(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        for host in rig.hosts:
            rig.kill_agent(host)
    rig.mend()
    check_result(simclock, attach(rig, started))


@pytest.mark.parametrize("detaches_again", [False, True])
def test_a_stopped_run_stays_so_until_it_is_resumed(simclock, make_rig, detaches_again):
    rig = make_rig(4)
    with halfway(rig) as started:
        rig.kill_agent(2)
        assert "is interrupted" in rig.command("stop", started.dir, started.dir).wait().said
    rig.start_agent(2)  # It has missed the stop, and is next in line.
    rig.kill_agent(3)
    stopped = attach(rig, started).wait(status=1)
    assert stopped.summary["status"] == "interrupted" and stopped.summary["virtual_seconds"] <= 2
    stopped.verify()
    rig.start_agent(3)
    resumed = rig.resume(stopped.dir, detach=detaches_again or None).wait()
    check_result(simclock, attach(rig, started) if detaches_again else resumed)


def test_resume_takes_a_running_run_back_from_its_hosts(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        resumed = rig.resume(started.dir)
        wait_for(lambda: not resumed.summary["detached"], "the hosts to give it back")
    check_result(simclock, resumed)


def test_interrupting_attach_leaves_the_run_going(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        first = attach(rig, started)
        await_checkpoint(first, 2)
        first.process.terminate()
        assert "left to its hosts" in first.wait(status=1).said
    check_result(simclock, rig.command("attach", first.dir, first.dir))


def test_a_failure_of_the_run_is_told_and_not_tried_again(simclock, make_rig):
    rig = make_rig(3)
    failing = {"duration": "4s", "guests": {"a": {"run": ["sh", "-c", "sleep 3; exit 7"]}}}
    with simclock.held_at(2):
        started = detach(rig, failing)
    attached = attach(rig, started).wait(status=1)
    assert attached.summary["reason"] == simclock.run(failing, status=1).summary["reason"]


def test_what_cannot_be_detached_or_attached_is_refused(simclock, make_rig):
    assert "--detach needs --cluster" in simclock.run(TICKERS, detach=True, status=2).said
    rig = make_rig(3)
    assert "single run" in rig.start(TICKERS, detach=True, seeds="1..2").wait(status=2).said
    attended = rig.start(TICKERS).wait()
    assert "not started with --detach" in attach(rig, attended).wait(status=2).said
    folder = simclock.fresh_path("unknown")
    assert "no host that answers" in rig.command("attach", folder, folder, run="unknown").wait(status=2).said
    assert not folder.exists()
    assert "--cluster and --run" in simclock("stop", status=2).stderr


def test_a_coordinator_whose_host_is_drained_hands_over_without_a_recovery(simclock, make_rig):
    rig = make_rig(4)
    with halfway(rig, host_timeout="1h") as run:
        [first] = coordinators(rig, run)
        rig.agents[first].terminate()
        assert rig.agents[first].wait(120) == 0
    attached = attach(rig, run)
    check_result(simclock, attached)
    assert attached.summary["recoveries"] == []


def test_the_hosts_give_up_the_records_that_two_machines_keep(simclock, make_rig):
    rig = make_rig(3)

    def free_on(machine, run):
        folder = simclock.fresh_path(machine)
        named = [*rig._inside(DESKS[1]), "unshare", "--uts", "sh", "-c", f'hostname {machine} && exec "$@"', "sh"]
        return Run(simclock, folder, ["free", folder, "--cluster", rig.file, "--run", run], named).wait()

    def first_logs(run):
        return [log for host in rig.hosts for log in (rig.data(host) / "runs" / run / "records").glob("00000[1-3]-*")]

    talk = "n=0; while sleep 0.01; do for i in {1..300}; do :; done; echo $((++n)); done"
    scenario = {"duration": "1000h", "guests": {"g": {"count": 3, "run": ["bash", "-c", talk]}}}
    started = detach(rig, scenario)
    run = started.summary["run"]
    wait_for(lambda: rig.collect(started.dir).wait(None).summary["saved_until_ns"] > 1e9, "some records")
    one = free_on("one", run)
    assert "still keep all records" in one.said and first_logs(run)
    assert "no longer keep the records before" in free_on("other", run).said
    wait_for(lambda: not first_logs(run), "the hosts to remove them")
    assert "use a copy of a folder that has them" in rig.collect(simclock.fresh_path("new"), run=run).wait(1).said
    rig.kill_agent(2)
    rig.command("stop", started.dir, started.dir).wait()
    lines = rig.collect(one.dir).wait().stdout("g0").split()
    assert lines == [str(number + 1) for number in range(len(lines))] and lines
    one.verify()

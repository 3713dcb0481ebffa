"""Hosts that are added to a running run, drained from it, or come back to it."""

import json
import os
import shutil
import signal

import pytest

from support.harness import Run, flags, live_glob, wait_for
from support.recovering import run_to, until
from support.rig import DESKS, PORT
from support.tickers import TICKERS, check_result, checkpointed


def change(rig, run, action, host, status=0, **options):
    name = f"{rig.address(host)}:{PORT}" if isinstance(host, int) else host
    words = ["hosts", run.dir, action, name, *flags(options)]
    return Run(rig.tool, rig.tool.fresh_path("change"), words, rig._inside(DESKS[1])).wait(status).said


def states(run):
    return [host["state"] for host in run.hosts]


def kill(run):
    run.process.kill()
    return run.wait(status=None)


def test_every_host_may_be_replaced_without_a_recovery(simclock, make_rig):
    rig = make_rig(4)
    cluster = rig.cluster_file([0, 1], racks="ab")
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, cluster=cluster, checkpoint_every="1h", host_timeout="1h")
        for old, new in [(0, 2), (1, 3)]:
            until(run, lambda line: line["saved_until_ns"] == gate.nanoseconds)
            assert f"host{new} is a member" in change(rig, run, "add", new, rack=f"r{new}")
            wait_for(lambda: run.hosts[new]["guests"] > 0, "it to get guests")
            change(rig, run, "drain", f"host{old}")
            assert not rig.workers(old) and run.summary["copies"] == 2
            rig.kill_agent(old)
            shutil.rmtree(rig.data(old))
            gate.move_to(2 * 10**9)
    check_result(simclock, run)
    assert run.summary["recoveries"] == []
    assert all("no majority without the hosts of rack a" in warning for warning in run.warnings)
    assert [(host["state"], host["rack"]) for host in run.hosts][1:3] == [("drained", "b"), ("member", "r2")]


@pytest.mark.parametrize("has_folder", [True, False])
def test_resume_knows_of_added_and_drained_hosts(simclock, make_rig, has_folder):
    rig = make_rig(4)
    listed = rig.cluster_file([0, 1, 2])
    with checkpointed(rig, cluster=listed, host_timeout="1h") as run:
        change(rig, run, "add", 3)
        change(rig, run, "drain", "host1")
        kill(run)
    rig.kill_agent(2)
    folder = run.dir if has_folder else simclock.fresh_path("results")
    refused = rig.resume(folder, cluster=listed, run=run.summary["run"]).wait(status=1)
    assert "no majority" in refused.said and f"the cluster file lacks {run.hosts[3]['address']}" in refused.said
    resumed = rig.resume(folder, cluster=None)
    check_result(simclock, resumed)
    assert states(resumed) == ["member", "drained", "lost", "member"]


def test_a_drained_host_stays_out_until_it_is_added_again(simclock, make_rig):
    rig = make_rig(3)
    with checkpointed(rig, host_timeout="1h") as run:
        for _ in range(2):
            assert "host0 is drained" in change(rig, run, "drain", 0)
        assert "too few hosts would be left to keep 2 copies" in change(rig, run, "drain", "host1", status=2)
        assert "host0 is a member" in change(rig, run, "add", 0)
        change(rig, run, "drain", "host1")
    check_result(simclock, run)
    assert states(run) == ["member", "drained", "member"] and run.summary["recoveries"] == []
    assert "no longer running" in change(rig, run, "add", 1, status=1)


def test_a_mistake_leaves_nothing_behind(simclock, make_rig):
    rig = make_rig(3)
    rig.kill_agent(2)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1])) as run:
        assert "Connection refused" in change(rig, run, "add", 2, status=2)
        assert "is not an address" in change(rig, run, "add", "host2", status=2)
        assert "no host named 'host2'" in change(rig, run, "drain", "host2", status=2)
        change(rig, run, "add", 1, rack="a")
        assert "not in that rack" in change(rig, run, "add", 1, status=2, rack="b")
    check_result(simclock, run)
    assert states(run) == ["member"] * 2


def test_sigterm_drains_an_agent_and_it_is_taken_back_when_it_starts_again(simclock, make_rig):
    rig = make_rig(3)
    with checkpointed(rig, host_timeout="1h") as run:
        for host in rig.hosts:
            rig.agents[host].terminate()
            assert rig.agents[host].wait(120) == 0
            rig.kill_agent(host)
            rig.start_agent(host)
            wait_for(lambda: states(run) == ["member"] * 3, "it to be taken back")
    check_result(simclock, run)
    assert run.summary["recoveries"] == [] and not run.warnings
    rig.agents[0].terminate()
    assert rig.agents[0].wait(120) == 0


@pytest.mark.parametrize("then", ["the run ends", "another is added", "a second signal"])
def test_an_agent_that_cannot_be_spared_stays_until(simclock, make_rig, then):
    rig = make_rig(3)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1])) as run:
        agent = rig.agents[1]
        agent.terminate()
        wait_for(lambda: "host1 cannot be drained: too few hosts" in run.said, "the refusal")
        assert agent.poll() is None
        assert "being drained" in rig.start(TICKERS).wait(status=2).said
        if then == "another is added":
            change(rig, run, "add", 2)
            assert agent.wait(120) == 0
        elif then == "a second signal":
            agent.terminate()
            assert agent.wait(120) == -signal.SIGTERM
            change(rig, run, "add", 2)
    check_result(simclock, run)
    assert len(run.summary["recoveries"]) == (agent.wait(120) != 0)


def test_local_hosts_are_drained_too(simclock):
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(TICKERS, hosts=4, cores=1, checkpoint_every="100ms", host_timeout="1h"), gate, 1)
        assert "--cluster" in simclock("hosts", run.dir, "add", "127.0.0.1:1", status=2).stderr
        simclock("hosts", run.dir, "drain", "host0")
        os.kill(run.hosts[3]["pid"], signal.SIGTERM)
        wait_for(lambda: states(run)[3] == "drained", "the signal's work")
        assert kill(run_to(run, gate, 2)).summary["recoveries"] == []
    resumed = simclock.start_resume(run.dir)
    check_result(simclock, resumed)
    assert states(resumed) == ["drained", "member", "member", "member"]


def test_a_host_that_returns_joins_the_same_epoch_and_can_stop_its_clock(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, cluster=rig.cluster_file([0], spares=[1]), checkpoint_every="1h", host_timeout="1h")
        until(run, lambda line: line["saved_until_ns"] == 1e9)
        rig.kill_agent(1)
        gate.move_to(2 * 10**9)
        wait_for(lambda: run.summary["virtual_seconds"] == 2 and run.summary["copies"] == 1, "it to go on alone")
        rig.start_agent(1)
        until(run, lambda line: line["saved_until_ns"] == 2e9)
        rig.pause(1)
    lines = len(run.progress)
    wait_for(lambda: len(run.progress) > lines + 5, "five more reports")
    assert run.progress[-1]["virtual_ns"] <= 2.2e9
    rig.unpause(1)
    check_result(simclock, run)
    assert run.summary["epoch"] == 1


def test_a_studys_runs_span_its_racks_and_let_an_agent_go(simclock, make_rig):
    def documents(pattern):
        return [json.loads(file.read_text()) for file in live_glob(study.dir, pattern)]

    rig = make_rig(6)
    with simclock.held_at(1):
        study = rig.start(TICKERS, cluster=rig.cluster_file(rig.hosts, racks="aabbcc"), placement=None, seeds="1..6")
        wait_for(lambda: any(each["saved_until_ns"] for each in documents("seed-1/summary.json")), "the first run")
        rig.agents[0].terminate()
        assert rig.agents[0].wait(120) == 0
    study.wait()
    assert [each["recoveries"] for each in documents("seed-1/summary.json")] == [[]]
    assert [{host["rack"] for host in hosts} for hosts in documents("seed-*/hosts.json")] == [set("abc")] * 6

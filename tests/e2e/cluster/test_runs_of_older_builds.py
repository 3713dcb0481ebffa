"""Agents that have been upgraded, with an unfinished run on their disks."""

import json
import os
import shutil

import pytest

from support.harness import PATIENCE, SIMCLOCK
from support.open_bugs import on_the_way, open_bug
from support.recovering import until
from support.releases import OF_0_12_0, OF_0_13_0, OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0, RELEASED
from support.rig import DESKS
from support.tickers import TICKERS, check_result

OF_0_9_0, OF_0_10_0, OF_0_11_0 = "format-1-agents-6-segments-7", "format-1-agents-7", "format-1-agents-8"


def upgraded(make_rig, release):
    """The run began on three hosts. host3 was added, host1 drained, and the run stopped."""
    sample = RELEASED / release / "stopped"
    summary = json.loads((sample / "summary.json").read_text())
    rig = make_rig(4)
    for host in rig.hosts:
        rig.kill_agent(host)
        shutil.copytree(sample / f"host{host}" / summary["run"], rig.data(host) / "runs" / summary["run"])
        rig.start_agent(host)
    return rig, summary


@pytest.mark.parametrize("verb, status", [("collect", 0), ("attach", 1)])
@pytest.mark.parametrize(
    "release", [OF_0_10_0, OF_0_11_0, OF_0_12_0, OF_0_13_0, OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0]
)
def test_a_detached_run_that_they_had_stopped_opens_whole(simclock, make_rig, release, verb, status):
    rig, before = upgraded(make_rig, release)
    rig.kill_agent(0)
    folder = simclock.fresh_path("results")
    run = rig.command(verb, folder, folder, cluster=rig.cluster_file([0, 1, 2]), run=before["run"]).wait(status)
    for key in ["status", "digest", "saved_until_ns", "packets"]:
        assert run.summary[key] == before[key], key
    run.verify()


@pytest.mark.parametrize("release", [OF_0_12_0, OF_0_13_0, OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0])
def test_the_sealed_ledgers_in_their_logs_open_without_any_vote(simclock, make_rig, release):
    """A seal hashes the hosts, as that release stored them."""
    rig, before = upgraded(make_rig, release)
    for host in rig.hosts:
        rig.kill_agent(host)
        for name in "vote", "ledger":
            (rig.data(host) / "runs" / before["run"] / name).unlink()
        rig.start_agent(host)
    run = rig.collect(simclock.fresh_path("results"), run=before["run"]).wait(status=None)
    for key in ["digest", "saved_until_ns", "packets"]:
        assert run.summary[key] == before[key], key


@pytest.mark.parametrize(
    "release", [OF_0_9_0, OF_0_10_0, OF_0_11_0, OF_0_12_0, OF_0_13_0, OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0]
)
def test_attach_advises_no_resume_and_sigterm_waits_for_none(simclock, make_rig, release):
    rig, before = upgraded(make_rig, release)
    folder = simclock.fresh_path("results")
    said = rig.command("attach", folder, folder, run=before["run"]).wait(1).said
    for agent in rig.agents.values():
        agent.terminate()
    assert [agent.wait(120) for agent in rig.agents.values()] == [0] * 4
    assert "only that build can go on" in said and "goes on from" not in said


def another_build(simclock):
    other = simclock.fresh_path("bin")
    other.mkdir()
    shutil.copy(SIMCLOCK, other)
    shutil.copy("/bin/true", other / "simclock-worker")
    return other / "simclock"


def test_agents_of_another_build_leave_a_detached_run_as_it_is(simclock, make_rig):
    rig = make_rig(2)
    other = another_build(simclock)

    def restart(program):
        for host in rig.hosts:
            rig.kill_agent(host)
        votes = [vote.read_bytes() for host in rig.hosts for vote in rig.data(host).glob("runs/*/vote")]
        for host in rig.hosts:
            rig.start_agent(host, program=program)
        return votes

    with simclock.held_at(1):
        folder = rig.start(TICKERS, detach=True, checkpoint_every="100ms", host_timeout="2s").wait().dir
        attached = until(rig.command("attach", folder, folder), lambda line: line["checkpoint_ns"] == 1e9)
        votes = restart(other)
        stopping = rig.command("stop", folder, simclock.fresh_path("stop"))
        for command in attached, stopping:
            assert "only that build can go on" in command.wait(status=1).said
        assert restart(SIMCLOCK) == votes
    check_result(simclock, rig.command("attach", folder, folder))


def with_another_build(simclock, rig, *words):
    """Restarts the agents with it too."""
    other = another_build(simclock)
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, program=other)
    return simclock.spawn(list(words), rig._inside(DESKS[0]), program=other).wait(PATIENCE)


def test_the_logs_of_an_ended_run_are_copied_again_after_an_upgrade(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    rig = make_rig(2)
    run = rig.start({"duration": "1s", "guests": {"g": {"files": ["data"], "run": "sh -c 'date | tee left'"}}}).wait()
    [folder] = rig.data(1).glob("runs/*/")
    lost = {
        file: file.read_bytes() for each in ("records/*", "sent/*", "files/*/*", "setup") for file in folder.glob(each)
    }
    for file in lost:
        file.unlink()
    shutil.rmtree(folder / "parity")
    assert with_another_build(simclock, rig, "collect", run.dir) == 0
    assert {file: file.read_bytes() for file in lost} == lost
    assert run.summary["copies"] == 2 and "made again on host1" in str(run.warnings)
    assert len([file for file in folder.glob("parity/**/*") if file.is_file()]) == len(lost)


def test_a_detached_run_of_another_build_can_be_discarded(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        folder = rig.start(TICKERS, detach=True, host_timeout="1h").wait().dir
        assert with_another_build(simclock, rig, "discard", folder, "--yes") == 0
    assert not any(list(rig.data(host).glob("runs/*")) for host in rig.hosts)


@open_bug("only the run's own build can give a host the run's ledger")
def test_an_emptied_host_gets_its_copies_again_after_an_upgrade(simclock, make_rig):
    with on_the_way():
        rig = make_rig(2)
        run = rig.start({"duration": "1s", "guests": {"g": {"run": "date"}}}).wait()
        rig.kill_agent(1)
        shutil.rmtree(rig.data(1) / "runs" / run.summary["run"])
        rig.start_agent(1)
        assert with_another_build(simclock, rig, "collect", run.dir) == 0
    assert run.summary["copies"] == 2


def test_discard_refuses_while_a_host_that_was_not_upgraded_may_go_on_alone(simclock, make_rig):
    rig, other = make_rig(2), another_build(simclock)
    with simclock.held_at(1):
        run = rig.start(TICKERS, detach=True, host_timeout="1h").wait()
        # As a host of another release is, it is not heard.
        rig.kill_agent(0)
        rig.kill_agent(1)
        rig.start_agent(1, program=other)
        rig.command("discard", run.dir, run.dir, cluster=None, yes=True).wait(2)
        assert "discarded" not in run.summary and list(rig.data(1).glob("runs/*/vote"))
        rig.command("discard", run.dir, run.dir, cluster=rig.cluster_file([1]), yes=True).wait()
    assert not list(rig.data(1).glob("runs/*"))

"""Recovery, resume and collect, one case at a time. test_faults.py tries them at random."""

import fcntl
import json
import os
import shutil
import signal
import time

import pytest
import yaml

from support.harness import Simclock, live_glob, wait_for
from support.recovering import BUSY, OFTEN, checkpointed, unrepeatable, until
from support.rig import DESKS


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return Simclock(tmp_path_factory.mktemp("reference")).run(BUSY)


def crashed(run):
    checkpointed(run).process.kill()
    run.wait(status=None)
    return run


def lose_every_disk(run):
    disks = run.dir / "agents"
    wait_for(lambda: shutil.rmtree(disks, ignore_errors=True) or not disks.exists(), "the disks to go")


def test_a_lost_host_costs_only_what_followed_the_checkpoint(simclock, reference):
    run = checkpointed(simclock.start(BUSY, hosts=3, **OFTEN))
    os.kill(run.hosts[1]["pid"], signal.SIGKILL)
    shutil.rmtree(run.hosts[1]["data_dir"], ignore_errors=True)
    run.wait()
    assert run.digest == reference.digest
    [recovery] = run.summary["recoveries"]
    assert recovery["lost"] == "host1"
    assert 0 < recovery["resumed_from_ns"] <= recovery["at_ns"] and recovery["wall_seconds"] > 0
    assert [(host["state"], host["guests"] > 0) for host in run.hosts][1] == ("lost", False)
    # The lost copies have been made again, so either survivor has everything.
    for name in ("records", "guests", "agents/host0"):
        shutil.rmtree(run.dir / name)
    simclock("collect", run.dir)
    assert run.everything_guests_left() == reference.everything_guests_left()
    run.verify()


def test_losing_the_scenarios_files_is_the_hosts_fault_and_not_the_guests(simclock):
    (simclock.folder / "note").write_text("there\n")
    reader = {"count": 3, "files": {"note": "note"}, "run": "sh -c 'while sleep 1; do ls /scenario; cat note; done'"}
    run = checkpointed(simclock.start({"duration": "1000h", "guests": {"a": reader}}, hosts=3, **OFTEN))
    [bundle] = run.dir.glob("agents/host1/runs/*/scratch/*/bundle")
    shutil.rmtree(bundle)
    wait_for(lambda: run.summary["recoveries"], "a recovery")
    saved = run.progress[-1]["virtual_ns"]
    until(run, lambda line: line["saved_until_ns"] > saved + 2e9)
    assert run.stderr("a1") == "" and set(run.stdout("a1").splitlines()[:-1]) == {"note", "there"}


GOSSIP = """
import os, socket, time
line = socket.socket(type=socket.SOCK_DGRAM)
line.bind(("", 9))
while not time.sleep(0.1):
    line.sendto(f"{os.listdir('/scenario/notes')} {open('notes/note').read()}".encode(), (os.sys.argv[1], 9))
    print(line.recv(100).decode(), flush=True)
"""


@pytest.mark.parametrize("name", ["note", "stray"])
def test_a_change_to_the_scenarios_files_reaches_no_guest(simclock, name):
    (simclock.folder / "notes").mkdir()
    (simclock.folder / "notes/note").write_text("sound")
    (simclock.folder / "gossip.py").write_text(GOSSIP)
    files = {"notes": "notes", "gossip.py": "gossip.py"}
    gossip = {"count": 3, "files": files, "run": "/usr/bin/python3 gossip.py a{{(index + 1) % count}}"}
    scenario = {"duration": "1000h", "guests": {"a": gossip}}
    run = checkpointed(simclock.start(scenario, hosts=3, placement="spread", **OFTEN))
    [notes] = run.dir.glob("agents/host1/runs/*/scratch/*/bundle/notes")
    (notes / name).write_text("wrong")
    wait_for(lambda: run.status is not None or run.summary["recoveries"], "a recovery")
    reached = run.progress[-1]["virtual_ns"]
    until(run, lambda line: line["saved_until_ns"] > reached + 5e9)
    for guest in ("a0", "a1", "a2"):
        assert set(run.stdout(guest).splitlines()[:-1]) == {"['note'] sound"}


def test_old_checkpoints_are_removed(simclock):
    run = until(simclock.start(BUSY, hosts=2, duration="1h", **OFTEN), lambda line: line["checkpoint_ns"] > 0)
    [first, *_] = wait_for(lambda: live_glob(run.dir, "agents/host0/runs/*/checkpoints/*/network-*"), "its pieces")
    wait_for(lambda: not first.exists(), "the first checkpoint to go")
    assert list(run.dir.glob("agents/host0/runs/*/checkpoints/*"))


def test_the_first_of_two_hosts_goes_on_alone_and_saves_no_more(simclock, reference):
    run = checkpointed(simclock.start(BUSY, hosts=2, **OFTEN))
    os.kill(run.hosts[1]["pid"], signal.SIGKILL)
    summary = run.wait().summary
    assert (summary["digest"], summary["copies"]) == (reference.digest, 1)
    assert 0 < summary["saved_until_ns"] < summary["duration_ns"]
    assert any("single copy" in warning for warning in summary["warnings"])
    run.verify()


def test_the_second_of_two_hosts_goes_on_only_by_hand_under_a_new_id(simclock, reference):
    run = checkpointed(simclock.start(BUSY, hosts=2, host_timeout="2s", **OFTEN))
    os.kill(run.hosts[0]["pid"], signal.SIGKILL)
    failed = run.wait(status=1).summary
    assert failed["status"] == "failed" and "no majority" in failed["reason"] and "host0" in failed["reason"]
    assert failed["saved_until_ns"] > 0
    run.verify()
    shutil.rmtree(run.dir / "agents/host0")
    assert "host0 (which lost its data)" in simclock.start_resume(run.dir).wait(status=1).said
    run.verify()
    simclock.start_resume(run.dir, as_new_run=True).wait()
    assert run.summary["run"] != failed["run"] and run.digest == reference.digest
    run.verify()


def test_losing_both_copies_fails_the_run_and_says_so(simclock):
    """A run that repeats would go back to its start."""
    scenario = yaml.safe_load(BUSY.read_text())
    scenario["guests"]["shell"]["cpu"] = "measured"
    run = crashed(simclock.start(scenario, hosts=3, host_timeout="2s", **OFTEN))
    for piece in run.dir.glob("agents/*/runs/*/**/checkpoints/*/pack*"):
        piece.write_bytes(bytes(piece.stat().st_size))
    assert "both copies of checkpoints/" in simclock.start_resume(run.dir).wait(status=1).said
    assert run.summary["status"] == "failed" and run.summary["saved_until_ns"] > 0
    run.verify()


def test_a_failed_resume_takes_back_nothing_that_was_saved(simclock):
    run = crashed(simclock.start(BUSY, hosts=2, **OFTEN))
    announced = run.progress[-1]["saved_until_ns"]
    # The summary is written less often than progress is.
    (run.dir / "summary.json").write_text(json.dumps(run.summary | {"saved_until_ns": 0}))
    lose_every_disk(run)
    assert simclock.start_resume(run.dir).wait(status=1).summary["saved_until_ns"] == announced


def test_an_agent_waits_for_the_last_one_to_let_go_of_its_folder(simclock):
    run = crashed(simclock.start(BUSY, hosts=2, duration="1h", **OFTEN))
    folder = os.open(run.dir / "agents/host0", os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    resumed = simclock.start_resume(run.dir)
    time.sleep(1)
    os.close(folder)
    until(resumed, lambda line: line["epoch"] > 1 and line["activity"] == "running")
    assert "another agent" not in resumed.said


def test_resume_with_every_disk_gone_marks_the_run_failed(simclock):
    run = crashed(simclock.start(BUSY, hosts=2, **OFTEN))
    lose_every_disk(run)
    simclock.start_resume(run.dir).wait(status=1)
    assert run.summary["status"] == "failed" and "no host that answers" in run.summary["reason"]


def test_resume_of_an_unknown_run_is_bad_input(make_rig):
    rig = make_rig(1)
    run = rig.resume(rig.tool.fresh_path("new"), run="no-such-run").wait(status=2)
    assert "no-such-run" in run.said and not run.dir.exists()


def test_agents_keep_only_the_records_of_a_run_that_has_ended(make_rig):
    rig = make_rig(2)
    checkpointed(rig.start(BUSY, **OFTEN)).wait()
    for host in rig.hosts:
        [folder] = rig.data(host).glob("runs/*")
        wait_for(
            lambda: not os.listdir(folder / "checkpoints") + os.listdir(folder / "scratch"), "the agent to tidy up"
        )
        assert len(os.listdir(folder / "records")) == 2


def test_collect_says_when_saved_records_are_gone(simclock):
    run = simclock.run(BUSY, hosts=3, duration="2s")
    shutil.rmtree(run.dir / "records")
    for log in run.dir.glob("agents/*/runs/*/records/*host1.log"):
        log.unlink()
    assert "both copies of records/" in simclock("collect", run.dir, status=1).stderr


@pytest.mark.parametrize("hosts", [1, 3])
def test_resume_after_a_crash_of_everything(simclock, reference, hosts):
    with simclock.held_at(6):
        run = until(simclock.start(BUSY, hosts=hosts, **OFTEN), lambda line: line["checkpoint_ns"] > 0)
        assert "another simclock command" in simclock.start_resume(run.dir).wait(status=2).said
        run.process.kill()
        run.wait(status=None)
    simclock.start_resume(run.dir).wait()
    assert run.digest == reference.digest
    assert run.summary["recoveries"][0]["resumed_from_ns"] > 0
    run.verify()
    assert not list(run.dir.glob("agents/*/runs/*/checkpoints/*"))
    before = run.summary
    simclock.start_resume(run.dir).wait()
    assert run.summary == before


def test_collect_needs_only_the_cluster_and_the_runs_id(make_rig, reference):
    rig = make_rig(3)
    run = crashed(rig.start(BUSY, **OFTEN))
    rig.kill_agent(0)
    collected = rig.collect(rig.tool.fresh_path("collected"), run=run.summary["run"]).wait()
    assert collected.summary["status"] == "interrupted"
    assert collected.summary["saved_until_ns"] >= run.progress[-1]["saved_until_ns"]
    assert reference.stdout("db0").startswith(collected.stdout("db0")) and collected.stdout("db0")
    collected.verify()


def test_a_host_that_returns_with_an_empty_disk_gets_guests_again(make_rig):
    rig = make_rig(3)
    run = checkpointed(rig.start(BUSY, duration="1h", **OFTEN))
    rig.kill_agent(2)
    shutil.rmtree(rig.data(2))
    wait_for(lambda: run.hosts[2]["guests"] == 0, "the guests to move")
    rig.start_agent(2)
    wait_for(lambda: run.hosts[2]["guests"] > 0, "the guests to move back")
    saved = run.progress[-1]["saved_until_ns"]
    until(run, lambda line: line["saved_until_ns"] > saved + 10**9)
    assert [recovery["lost"] for recovery in run.summary["recoveries"]] == ["host2"]


def test_a_run_waits_out_a_partition_that_takes_its_majority(make_rig, reference):
    rig = make_rig(3)
    run = checkpointed(rig.start(BUSY, host_timeout="2s", **OFTEN))
    rig.split([1, 2], [0, *DESKS])
    until(run, lambda line: "waiting for lost hosts" in line["note"])
    rig.heal()
    assert run.wait().digest == reference.digest


def test_the_first_host_is_left_out_if_it_is_cut_from_all_its_peers(make_rig, reference):
    """One cut is seen first, and blamed on its other end. The second shows only in the next epoch."""
    rig = make_rig(3)
    run = checkpointed(rig.start(BUSY, host_timeout="2s", **OFTEN))
    rig.split([0], [1, 2])
    assert run.wait().digest == reference.digest
    assert run.hosts[0]["guests"] == 0
    # The time that it took to notice the cut was lost too.
    assert run.summary["recoveries"][0]["wall_seconds"] > 1.5


def test_a_host_that_fails_when_it_is_sent_the_scenario_is_left_out(simclock, make_rig):
    greeters = {"duration": "1s", "guests": {"a": {"count": 5, "run": "echo hello {{name}}"}}}
    rig = make_rig(3)
    shutil.rmtree(rig.data(0) / "runs", ignore_errors=True)
    (rig.data(0) / "runs").write_text("in the way of the run's folder")
    run = rig.start(greeters).wait()
    assert run.digest == simclock.run(greeters).digest
    assert run.hosts[0]["guests"] == 0 and run.summary["copies"] == 2
    assert ["host0" in warning for warning in run.warnings] == [True]


def test_a_guest_that_repeats_differently_fails_the_run_and_is_named(simclock, monkeypatch):
    reader = unrepeatable(simclock, monkeypatch)
    scenario = {"duration": "1000h", "guests": {"reader": reader, "idle": {"count": 2, "run": "sleep 1000h"}}}
    run = until(simclock.start(scenario, hosts=3, checkpoint_every="1h"), lambda line: line["saved_until_ns"] > 2e9)
    before = run.stdout("reader").split()[0]
    os.kill(run.hosts[2]["pid"], signal.SIGKILL)
    run.wait(status=1)
    assert "guest reader repeated differently" in run.summary["reason"]
    assert set(run.stdout("reader").split()) == {before}
    run.verify()


def test_a_measured_guest_excuses_no_other_from_repeating(simclock, monkeypatch):
    reader = unrepeatable(simclock, monkeypatch)
    scenario = {"duration": "1000h", "guests": {"reader": reader, "timed": {"run": "sleep 1000h", "cpu": "measured"}}}
    run = simclock.start(scenario, hosts=3, checkpoint_every="1h")
    until(run, lambda line: line["virtual_ns"] > 1000e9 and line["wall_seconds"] > 2)
    os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
    assert "guest reader repeated differently" in run.wait(status=1).summary["reason"]


def test_a_run_that_does_not_repeat_saves_only_up_to_checkpoints(simclock):
    scenario = yaml.safe_load(BUSY.read_text())
    scenario["guests"]["shell"]["cpu"] = "measured"
    run = checkpointed(simclock.start(scenario, hosts=3, checkpoint_every="500ms"))
    shown = run.stdout("shell0"), run.stdout("db0")
    os.kill(run.hosts[0]["pid"], signal.SIGKILL)
    run.wait()
    assert all(
        line["saved_until_ns"] <= line["checkpoint_ns"] for line in run.progress if line["activity"] != "finishing"
    )
    assert run.stdout("shell0").startswith(shown[0]) and run.stdout("db0").startswith(shown[1])
    turns = [int(line.split()[0]) for line in run.stdout("shell0").splitlines()]
    assert turns == list(range(1, len(turns) + 1)) and len(turns) > 10
    run.verify()

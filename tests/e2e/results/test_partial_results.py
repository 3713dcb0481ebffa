"""Nothing that a command prints comes from part of its input, unless it says so."""

import csv
import fcntl
import json
import os
import shutil
import signal
import subprocess

import pytest

from support.harness import wait_for
from support.lost_copies import check_that_only_the_loss_fails
from support.open_bugs import on_the_way
from support.printing import shell
from support.releases import RELEASED
from support.talkers import await_saved, talkers


@pytest.mark.parametrize("command", ["logs", "trace"])
def test_an_unfinished_run_whose_manifest_has_no_checksum_is_held_to_its_summary(simclock, command):
    with simclock.held_at(4):
        run = simclock.start({"duration": "9s", "guests": {"g": shell("while sleep 1; do date; done")}}, hosts=2)
        wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"] >= 3e9, "saved records")
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    file = run.dir / "records/manifest.json"
    manifest = json.loads(file.read_text())
    del manifest["checksum"]
    file.write_text(json.dumps(manifest))
    simclock(command, run.dir)
    file.write_text(json.dumps({**manifest, "saved_until_ns": 10**9}))
    assert "manifest.json stops at 1.0" in simclock(command, run.dir, status=1).stderr


def test_a_command_whose_answer_cannot_be_written_fails(simclock):
    scenario = simclock.scenario_file("{duration: 1s, guests: {g: {run: echo hello}}}")
    folder = simclock.run(scenario).dir
    helps = ["help"], ["help", "run"], ["--help"], ["run", "--help"], ["--version"]
    for words in ["verify", folder], ["diff", folder, folder], ["status", folder], ["check", scenario], *helps:
        with open("/dev/full", "w") as full:
            command = simclock.spawn(words, stdout=full, stderr=subprocess.PIPE)
        assert b"No space left" in command.communicate()[1] and command.returncode == 1


def test_verify_passes_a_run_that_is_starting(simclock):
    folder = simclock.fresh_path("results")
    folder.mkdir()
    lock = os.open(folder, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # As its coordinator does first of all.
    assert "starting" in simclock("verify", folder).stdout
    ended = simclock.run("{duration: 1s, guests: {g: {run: 'true'}}}")
    for part in "records", "guests":
        (ended.dir / part).rename(folder / part)
    assert "still going on" in simclock("verify", folder).stdout
    os.close(lock)
    simclock("verify", folder, status=1)


def test_verify_judges_no_packet_by_a_pick_that_is_not_saved_yet(simclock):
    lead = "use Time::HiRes qw(time sleep); $| = 1; while (1) { print qq(leading\\n) if int(time * 2) % 3 == {{index}}; sleep 0.05 }"
    guests = {
        "member": {"count": 3, "run": ["perl", "-e", lead], "expect": "any"},
        # Packets to it are a second on their way, so that much is recorded but not yet saved.
        "far": {"access": {"latency": "1s"}, "run": "sleep 99", "expect": "any"},
        "pinger": {
            "run": [f"ping -q -i 0.02 {name}" for name in ("member0", "member1", "member2", "far")],
            "expect": "any",
        },
    }
    kills = {"at": "750ms", "every": "500ms", "count": 15, "for": "100ms"}
    events = [{**kills, "kill": {"last_printed": "leading", "among": "member"}}]
    with simclock.held_at(5):
        run = simclock.start({"duration": "10s", "end_early": False, "guests": guests, "events": events}, hosts=2)
        wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"] >= 3e9, "saved records")
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    run.verify()


def test_packets_for_a_paused_guest_keep_the_fates_that_0_2_0_recorded(simclock):
    """`paused` has only the records of `paused.yaml`. In its release, a kill ended a pause."""
    folder = RELEASED / "format-1-agents-2"
    printed = list(csv.DictReader((folder / "expected/paused.csv").open()))
    rows = csv.DictReader(simclock("trace", folder / "paused").stdout.splitlines())
    assert [{key: row[key] for key in printed[0]} for row in rows] == printed


def test_what_collect_shows_of_a_log_that_is_partly_lost_verifies(simclock):
    pinger = {"count": 2, "access": {"latency": "20ms"}, "expect": "running", "user": "root"}
    scenario = {"duration": "6s", "guests": {"n": {**pinger, "run": "ping -q -i 0.01 n{{1-index}}"}}}
    with on_the_way():
        with simclock.held_at(2):
            run = simclock.start(scenario, hosts=2)
            wait_for(lambda: any(line["saved_until_ns"] > 1e9 for line in run.progress), "the gate")
            (log,) = run.dir.glob("agents/host1/runs/*/records/*host1.log")
            size = log.stat().st_size
        rest = shutil.copytree(run.wait().dir / "agents", simclock.fresh_path("rest") / "agents").parent
        for copy in rest.glob("agents/*/runs/*/records/*host1.log"):
            os.truncate(copy, size)
        for parity in rest.glob("agents/*/runs/*/parity"):
            shutil.rmtree(parity)
        assert "reach only" in simclock("collect", rest, run=run.summary["run"], status=1).stderr
    check_that_only_the_loss_fails(simclock, rest)


@pytest.mark.parametrize("latency", ["20ms", "300ms"])
@pytest.mark.parametrize("loses_tape", ["wholly", "in part"])
def test_a_folder_that_is_collected_after_a_loss_shows_just_what_is_whole(simclock, latency, loses_tape):
    """The folder has shown everything before, and has lost it too."""
    pinger = {"count": 2, "access": {"latency": latency}, "expect": "running", "user": "root"}
    scenario = {"duration": "6s", "guests": {"n": {**pinger, "run": "ping -q -i 0.01 n{{1-index}}"}}}
    with simclock.held_at(3):
        run = simclock.start(scenario, hosts=2, cores=1)
        wait_for(lambda: any(line["saved_until_ns"] >= 2e9 for line in run.progress), "the gate")
        sizes = {file: file.stat().st_size for file in run.dir.glob("records/*.tape")}
        (log,) = run.dir.glob("agents/host1/runs/*/records/*host1.log")
        size = log.stat().st_size
    whole = run.wait().trace()
    for tape, length in sizes.items():
        os.truncate(tape, length if loses_tape == "in part" else 0)
    for copy in run.dir.glob("agents/*/runs/*/records/*host1.log"):
        os.truncate(copy, size)
    for parity in run.dir.glob("agents/*/runs/*/parity"):
        shutil.rmtree(parity)
    assert "reach only" in simclock("collect", run.dir, status=1).stderr
    shown_ns = round(run.summary["virtual_seconds"] * 1e9)
    assert 2e9 <= shown_ns <= 3e9
    assert [row["sent_ns"] for row in run.trace()] == [row["sent_ns"] for row in whole if row["sent_ns"] < shown_ns]
    check_that_only_the_loss_fails(simclock, run.dir)


def test_verify_fails_for_saved_records_that_collect_has_written_off_until_they_are_back(simclock):
    run = simclock.run({"duration": "3s", "guests": {"g": shell("date; sleep 2; date")}}, hosts=2, cores=1)
    logs = {log: log.read_bytes() for log in run.dir.glob("agents/*/runs/*/records/*-host*.log")}
    for file in [*run.dir.glob("records/*.tape"), *logs]:
        os.truncate(file, 0)
    for _ in range(2):
        assert "reach only" in simclock("collect", run.dir, status=1).stderr
        simclock("verify", run.dir, status=1)
    simclock("resume", run.dir, status=1)
    simclock("verify", run.dir, status=1)
    for log, contents in logs.items():
        log.write_bytes(contents)
    simclock("collect", run.dir)
    assert "lost_until_ns" not in run.summary
    run.verify()


def test_a_resumed_run_takes_back_what_collect_said_while_a_host_was_away(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = rig.start(talkers(2), host_timeout="60s")
        await_saved(run)
        run.process.terminate()
        run.wait(1)
    rig.kill_agent(1)
    assert "only host0 still has a copy" in rig.collect(run.dir).wait().said
    rig.start_agent(1)
    summary = rig.resume(run.dir).wait().summary
    assert summary["copies"] == 2 and "still has a copy" not in json.dumps(summary)


def test_an_interrupted_run_lists_the_events_that_have_happened(simclock):
    guests = {"g": {"count": 2, **shell("while sleep 0.1; do echo; done"), "expect": "any"}}
    scenario = {"duration": "9s", "guests": guests, "events": [{"at": "1s", "kill": "g0"}, {"at": "5s", "kill": "g1"}]}
    run = simclock.run(scenario, until="2s", save="state")
    assert [(event["at_ns"], event["action"]) for event in run.summary["events"]] == [(10**9, "kill")]

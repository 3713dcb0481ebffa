"""What a signal, or a results disk that fails, leaves of a command's folder and its status."""

import errno
import signal

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, wait_for

HELLO = {"duration": "1s", "guests": {"a": {"run": ["sh", "-c", "echo hello | tee file"]}}}


def start(simclock, fault, folder, *words):
    return Run(simclock, folder, list(words), fault.wrapper)


def start_run(simclock, fault, scenario):
    folder = simclock.fresh_path("results")
    return start(simclock, fault, folder, "run", simclock.scenario_file(scenario), "--out", folder, "--cores", "1")


def test_a_hangup_before_the_first_summary_leaves_a_folder_that_run_takes(simclock):
    fault = DiskFault(simclock).begin("sync", "*/summary.json.partial")
    run = start_run(simclock, fault, HELLO)
    wait_for(lambda: fault.has_struck and [*run.dir.glob("agents/*/runs/*/setup")], "the agent's copy of the setup")
    run.process.send_signal(signal.SIGHUP)
    run.wait(-signal.SIGHUP)
    assert simclock.start(HELLO, out=run.dir).wait().stdout("a") == "hello\n"


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_collect_that_is_interrupted_leaves_no_files_aside(simclock, number):
    run = simclock.run(HELLO)
    fault = DiskFault(simclock).begin("sync", "*/files.next*")
    collecting = start(simclock, fault, run.dir, "collect", run.dir)
    wait_for(lambda: fault.has_struck, "the files to be unpacked")
    collecting.process.send_signal(number)
    fault.end()
    collecting.wait(-number)
    assert not [*run.dir.glob("guests/*/files.next")]
    assert (run.files("a") / "file").read_text() == "hello\n"


def test_a_sync_that_fails_after_the_run_is_no_refusal_of_its_input(simclock):
    fault = DiskFault(simclock)
    with simclock.held_at(0.5):
        scenario = {"duration": "2s", "guests": {"a": {"run": "sleep 1"}}, "checks": {"c": {"command": "true"}}}
        run = start_run(simclock, fault, scenario)
        wait_for(lambda: (run.dir / "hosts.json").exists(), "the run to begin")
        fault.begin("sync", str(run.dir.parent), errno.EIO)
    assert "Input/output error" in run.wait(1).said
    assert run.summary["status"] == "completed"


def test_status_of_a_finished_run_gives_the_summarys_figures(simclock):
    run = simclock.run(
        {"duration": "100s", "guests": {"a": {"run": ["sh", "-c", "sleep 60; seq 100000 | sort -R | wc"]}}}
    )
    summary = run.summary
    assert (
        f"slowdown {summary['slowdown']:.3g}, {summary['packets']['sent']} packets"
        in simclock("status", run.dir).stdout
    )


@pytest.mark.parametrize("has_voted", [True, False])
def test_a_hangup_before_the_first_summary_of_a_run_from_a_state_leaves_a_folder_that_run_takes(simclock, has_voted):
    scenario = simclock.scenario_file(
        {"duration": "3s", "guests": {"a": {"run": ["sh", "-c", "echo a; sleep 2; echo b"]}}}
    )
    state, folder = simclock.fresh_path("state"), simclock.fresh_path("results")
    simclock("run", scenario, until="1s", save=state, cores=1)
    words = ["run", scenario, "--from", state, "--out", folder, "--cores", "1"]
    fault = DiskFault(simclock).begin("sync", "*/summary.json.partial")
    run = start(simclock, fault, folder, *words)
    wait_for(lambda: fault.has_struck and [*folder.glob("agents/*/runs/*/vote")], "the first election")
    run.process.send_signal(signal.SIGHUP)
    run.wait(-signal.SIGHUP)
    if not has_voted:
        # As if the hang-up had come a moment sooner, when the agent had only the state's logs.
        for file in [*folder.glob("agents/*/runs/*/vote"), *folder.glob("agents/*/runs/*/ledger")]:
            file.unlink()
    assert Run(simclock, folder, words).wait().stdout("a") == "a\nb\n"

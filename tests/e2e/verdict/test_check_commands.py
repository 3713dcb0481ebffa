"""A check's command, whatever becomes of the simclock that runs it, and of the folder that it reads."""

import fcntl
import json
import shutil
import signal

import pytest

from checker.evidence import read_progress
from support.harness import Run, wait_for
from support.printing import shell
from support.tables import rows_of
from support.verdicts import checked, finding, outcome_of


def checked_by(command):
    return {"duration": "5s", "guests": {"g": {"run": "sleep 3"}}, "checks": {"safe": {"command": command}}}


def test_a_parent_may_ignore_sigchld(simclock):
    words = ["run", simclock.scenario_file(checked_by("true")), "--out", "out", "--cores", "1"]
    Run(simclock, simclock.folder / "out", words, ["env", "--ignore-signal=CHLD"]).wait()


def test_a_commands_children_end_with_simclock(simclock):
    def is_free():
        try:
            return fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
        except BlockingIOError:
            return False

    run = simclock.start(checked_by("flock lock sh -c 'touch begun; sleep 99'"))
    wait_for((simclock.folder / "begun").exists, "the check")
    run.process.send_signal(signal.SIGKILL)
    with (simclock.folder / "lock").open() as lock:
        wait_for(is_free, "the end of its children", patience=60)


def test_a_run_that_was_under_way_finds_its_checker_after_a_move(simclock):
    home = simclock.folder / "home"
    home.mkdir()
    (home / "check").symlink_to("/bin/true")
    scenario = simclock.scenario_file(checked_by("./check")).rename(home / "scenario.yaml")
    with simclock.held_at(1):
        study = simclock.start(scenario, seeds="1", out=home / "study")
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(study.dir / "seed-1")), "the run")
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)
    moved = simclock.start_resume(home.rename(simclock.folder / "moved") / "study").wait()
    assert rows_of(moved)[0]["verdict"] == "passed"


def with_history(checks):
    return checked({"g": shell("echo stale >history; echo stale")}) | {"checks": checks}


def checker(simclock, script):
    (simclock.folder / "check").write_text("#!/bin/sh\n" + script)
    (simclock.folder / "check").chmod(0o755)
    return {"command": "./check"}


def test_a_command_sees_the_whole_results_and_one_that_cannot_be_made_has_failed(simclock):
    checks = {
        "reads": checker(simclock, 'cat "$1/guests/g/files/history"; grep -c completed "$1/summary.json"; sleep 999 &'),
        "objects": {"command": ["sh", "-c", "echo stale >&2; exit 3"]},
        "missing": {"command": "./missing"},
        "hangs": {"command": ["sh", "-c", "sleep 999"], "timeout": "100ms"},
    }
    run = simclock.run(with_history(checks), status=1)
    details = {name: check["detail"] for name, check in run.summary["checks"].items()}
    assert {name for name, check in run.summary["checks"].items() if outcome_of(check) == "failed"} == checks.keys() - {
        "reads"
    } and run.summary["checks"]["reads"]["passed"]
    assert details["reads"] == "stale\n1" and details["objects"] == "stale\nits command exited with 3"
    assert "not found" in details["missing"] and "timeout" in details["hangs"]


def test_opening_results_never_runs_a_command(simclock):
    mark = simclock.folder / "ran"
    run = simclock.start(with_history({"slow": checker(simclock, "touch ran; test -e go || sleep 999")}))
    wait_for(mark.exists, "the check")
    run.process.send_signal(signal.SIGINT)
    assert run.wait(status=1).summary["verdict"] == "failed"
    mark.unlink()
    (simclock.folder / "go").touch()
    shutil.copytree(run.dir / "agents", simclock.folder / "bare/agents")
    simclock("collect", "bare", run=run.summary["run"])
    for command in "status", "verify", "report", "logs", "trace", "events", "collect":
        simclock(command, run.dir)
    assert not mark.exists() and run.summary["verdict"] == "failed"
    assert simclock.start_resume(run.dir).wait().summary["verdict"] == "passed"
    mark.unlink()
    for command in "collect", "resume":
        simclock(command, run.dir)
    assert not mark.exists() and run.summary["verdict"] == "passed"


def start_slow_check(simclock):
    script = 'touch begun; until test -e go; do sleep 0.01; done; ! grep -s stale "$0"/guests/*/files/history'
    checks = {"fresh": {"command": ["sh", "-c", script]}, "safe": {"metric": "bad", "at_most": 0}}
    run = simclock.start(with_history(checks))
    wait_for((simclock.folder / "begun").exists, "the check")
    return run


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_command_judges_only_a_whole_folder(simclock, is_interrupted):
    run = start_slow_check(simclock)
    if is_interrupted:
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    (run.files("g") / "history").unlink()
    (simclock.folder / "go").touch()
    run.wait(status=1)
    simclock("resume", run.dir, status=1)
    assert "history is missing" in run.summary["checks"]["fresh"]["detail"]
    simclock("collect", run.dir)
    simclock("resume", run.dir, status=1)
    assert run.summary["checks"]["fresh"]["detail"] == "stale\nits command exited with 1"
    run.verify()


@pytest.mark.parametrize("edited", ["verdict", "fresh", "safe"])
def test_a_verdict_cannot_be_edited_while_a_command_is_pending(simclock, edited):
    run = start_slow_check(simclock)
    run.process.send_signal(signal.SIGINT)
    summary = run.wait(status=1).summary
    run.verify()
    summary["checks"].get(edited, summary).update({"verdict": "passed"} if edited == "verdict" else {"passed": True})
    (run.dir / "summary.json").write_text(json.dumps(summary))
    (simclock.folder / "go").touch()
    assert "the verdict is" in simclock("verify", run.dir, status=1).stdout
    assert "the verdict is" in simclock("resume", run.dir, status=1).stderr


def test_collect_takes_no_pass_from_the_summary_alone(simclock):
    run = simclock.run(checked_by("false"), status=1)
    summary = run.summary
    summary["checks"]["safe"]["passed"] = True
    (run.dir / "summary.json").write_text(json.dumps(summary))
    simclock("collect", run.dir)
    simclock("resume", run.dir, status=1)


def test_a_command_is_not_run_while_somebody_is_unheard(simclock):
    scenario = checked(
        {"c": shell("sleep 2")}, {"at": "1s", "kill": "c"}, check={"command": "sh -c 'touch ran; false'"}
    )
    assert finding(simclock, scenario, out=simclock.folder / "out").startswith("inconclusive")
    simclock("resume", "out", status=1)
    assert not (simclock.folder / "ran").exists()

"""A check's command, whatever becomes of the simclock that runs it."""

import fcntl
import signal

from checker.evidence import read_progress
from support.harness import Run, wait_for
from support.tables import rows_of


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

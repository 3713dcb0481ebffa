"""Loops that make no call and keep changing memory end at the right time, and at the same place on every run."""

import subprocess

import pytest

from support.harness import BUILD, PROGRAMS, wait_for

SPIN = PROGRAMS / "spin"
MS = 10**6
# Each starts late, so that there are records and a checkpoint to go back to.
START = "2s"
TRAPPED = "trap 'echo $EPOCHREALTIME; exit' TERM; while :; do :; done"
SPELLS = [("90ms", "310ms"), ("400ms", "410ms")]
TIMED_OUT = "timeout 0.02 bash -c 'while :; do :; done'; echo $? $EPOCHREALTIME"


def late(command, files=None):
    return {"run": [{"command": command, "start": START}], "files": files or {}}


def numbers(run, guest):
    return [[int(word) for word in line.split()] for line in run.stdout(guest).splitlines()]


def java(folder):
    subprocess.run(["javac", "-d", folder / "classes", SPIN / "Spin.java"], check=True)

    def check(run):
        (bare,), (hinted, rounds) = numbers(run, "spinner")
        assert 20 * MS <= bare < 21 * MS and 20 * MS <= hinted < 21 * MS and rounds > 0

    return late("/usr/bin/java -cp classes Spin", {"classes": str(folder / "classes")}), check


def node(_):
    def check(run):
        ((lateness, rounds),) = numbers(run, "spinner")
        assert 0 <= lateness < MS and rounds > 0

    return late("/usr/bin/node spin.js", {"spin.js": str(SPIN / "spin.js")}), check


def c(_):
    def check(run):
        assert run.stdout("spinner").count("rounds") == 2

    return late(str(BUILD / "tests" / "conformance" / "threads" / "counting_while_spinning")), check


def bash_under_timeout(_):
    def check(run):
        status, ended = run.stdout("spinner").split()
        assert status == "124" and 2.02 <= float(ended) % 100 < 2.03

    return late(["/bin/bash", "-c", TIMED_OUT]), check


@pytest.mark.parametrize("program", [c, java, node, bash_under_timeout])
@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_a_loop_ends_on_time_and_alike_on_one_host_and_across_a_crash(simclock, program, cpu):
    spinner, check = program(simclock.folder)
    # With one core, the thread that ends the loop would first wait for the spinner's slice.
    spinner["cpu"] = cpu if cpu == "free" else {"model": cpu, "cores": 4}
    pinger = {"run": "/usr/bin/ping -q -i 0.002 -c 2000 spinner"}
    scenario = {"duration": "60s", "guests": {"spinner": spinner, "pinger": pinger}}
    plain = simclock.start(scenario)
    simclock.check_crash_changes_nothing(scenario, plain)
    check(plain)
    assert " 0% packet loss" in plain.stdout("pinger") and plain.summary["recoveries"] == []
    assert ["17 billion instructions" in warning for warning in plain.warnings] == ([True] if cpu == "free" else [])


def test_a_new_coordinator_goes_on_with_a_loop_that_is_being_counted(simclock):
    """It has not been told which loops to count, and its checkpoint lies within the first of two."""
    counting = "trap 'echo $n $EPOCHREALTIME; exit' TERM; while :; do ((++n)); done"
    loops = [{"command": ["/bin/bash", "-c", counting], "start": start, "stop": stop} for start, stop in SPELLS]
    scenario = {
        "duration": "5s",
        "guests": {"spinner": {"run": loops, "cpu": "free"}, "pinger": {"run": "ping -i 0.01 -c 60 spinner"}},
    }
    with simclock.held_at(0.2):
        plain, hurt = simclock.start(scenario), simclock.start(scenario, hosts=3, cores=1, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] >= 100 * MS for line in hurt.progress), "a checkpoint in the loop")
        hurt.process.kill()
        hurt.wait(status=None)
    resumed = simclock.start_resume(hurt.dir).wait()
    assert resumed.summary["recoveries"][0]["resumed_from_ns"] < 300 * MS
    assert resumed.digest == plain.wait().digest
    assert len(resumed.stdout("spinner").splitlines()) == 2


@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_the_scenario_ends_loops_by_stop_by_kill_and_by_its_own_end(simclock, cpu):
    loop = ["/bin/bash", "-c", "while :; do :; done"]
    scenario = {
        "duration": "5s",
        "guests": {
            "stopped": {"run": [{"command": ["/bin/bash", "-c", TRAPPED], "stop": "20ms"}]},
            "killed": {"run": [{"command": loop}]},
            "outlasting": {"run": [{"command": loop, "expect": "running"}]},
        },
        "events": [{"at": "30ms", "kill": "killed"}],
    }
    for guest in scenario["guests"].values():
        guest["cpu"] = cpu
    run = simclock.run(scenario, cores=3)
    assert run.progress[-1]["virtual_ns"] < 200 * MS
    assert 0.02 <= float(run.stdout("stopped")) % 100 < 0.021
    assert "goes back" not in run.said

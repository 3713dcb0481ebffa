"""Shells and language runtimes give the right answers, and the same ones however the run is carried out.

Each program ends with a line of `chance`: values that would differ from run to run on a real machine.
"""

import os
import subprocess

import pytest

from support.harness import BUILD, PROGRAMS

ANSWERS = {
    "bash": [
        "19999 19992 19985 ",
        "y",
        "sigpipe 141",
        "same",
        "through a fifo",
        "trapped",
        "timeout 124",
        "job 143",
        "1\t2\t3\t4\t5\t6\t7\t8",
        "seconds 3",
        "2030-01-01T00:00:03",
    ],
    "python": ["asyncio A B C 1.0", "child", "timeout -9", "sqlite 499500", "threads 190", "processes 55", "alarm"],
    "node": ["http /hello 1", "round trip", "child", "worker 42", "heap 194999950000"],
    "go": ["goroutines 99000 true", "preempted", "http /hello", "child"],
    "java": ["threads 19999800", "overflow true", "socket hello 1", "child"],
    "static": [],
}


@pytest.fixture(scope="module")
def guests(tmp_path_factory):
    built = tmp_path_factory.mktemp("built")
    go = dict(os.environ, CGO_ENABLED="0", GOCACHE=str(built / "cache"))
    subprocess.run(["go", "build", "-o", built / "goroutines", PROGRAMS / "goroutines.go"], env=go, check=True)
    subprocess.run(["javac", "-d", built / "classes", PROGRAMS / "JavaLibrary.java"], check=True)

    def script(interpreter, name):
        return {"run": f"{interpreter} {name}", "files": {name: str(PROGRAMS / name)}}

    return {
        "bash": script("/bin/bash", "pipelines.sh"),
        "python": script("/usr/bin/python3", "python_library.py"),
        "node": script("/usr/bin/node", "node_library.js"),
        "go": {"run": str(built / "goroutines"), "expect": "SIGTERM"},
        "java": {"run": "/usr/bin/java -cp classes JavaLibrary", "files": {"classes": str(built / "classes")}},
        "static": {"run": str(BUILD / "tests" / "conformance" / "process" / "static_program")},
    }


def check_answers(run, guest, language):
    assert [line for line in run.stdout(guest).splitlines() if not line.startswith("chance")] == ANSWERS[language]
    # On a busy host, a runtime's start may take long enough to count as overload.
    assert run.warnings == []


@pytest.mark.parametrize("language", ANSWERS)
def test_right_answers_that_repeat(simclock, guests, language):
    scenario = {"duration": "60s", "guests": {"one": guests[language]}}
    plain = simclock.run(scenario)
    check_answers(plain, "one", language)
    assert simclock.run(scenario, set=["guests.one.isolate=true"]).digest == plain.digest
    if ANSWERS[language]:
        assert simclock.run(scenario, seed=2).stdout("one") != plain.stdout("one")


def test_one_result_on_one_host_and_on_four_of_which_one_crashes(simclock, guests):
    def twice(guest):
        return dict(guest, count=2, run=[{"command": guest["run"], "start": "{{index * 4}}s"}])

    scenario = {"duration": "60s", "guests": {name: twice(guest) for name, guest in guests.items()}}
    plain = simclock.run(scenario)
    for language in ANSWERS:
        check_answers(plain, f"{language}0", language)
    assert plain.stdout("go0") != plain.stdout("go1")

    simclock.check_crash_changes_nothing(scenario, plain)

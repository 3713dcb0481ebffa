"""A `crash` with a `for` takes the whole guest down, and brings all of it back."""

import pytest

from support.printing import shell

DAEMON = ["sh", "-c", "(echo up; sleep 99) &"]


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize("others", [[], [{"command": "sleep 99", "expect": "running"}]])
def test_a_server_that_detached_itself_comes_back(simclock, vm_kernel, kind, others):
    guests = {"db": {"kind": kind, "run": [DAEMON, *others]}}
    scenario = {"duration": "4s", "end_early": False, "guests": guests}
    assert simclock.run(scenario | {"events": [{"at": "1s", "crash": "db", "for": "1s"}]}).stdout("db") == "up\nup\n"


def test_a_crashed_guest_is_not_asked_whether_it_is_ready(simclock):
    db = shell("sleep 0.2; touch up; sleep 99", expect="running", ready={"command": "test -e up", "retries": 2})
    guests = {"db": db, "c": shell("echo went", after=["db"])}
    run = simclock.run({"duration": "9s", "guests": guests, "events": [{"at": "100ms", "crash": "db", "for": "5s"}]})
    assert run.stdout("c") == "went\n"


def test_a_daemon_comes_back_that_was_being_asked_whether_it_is_ready(simclock):
    guests = {"db": {"run": [DAEMON], "ready": {"command": "sleep 2"}}}
    scenario = {"duration": "4s", "end_early": False, "guests": guests}
    assert simclock.run(scenario | {"events": [{"at": "2s", "crash": "db", "for": "1s"}]}).stdout("db") == "up\nup\n"


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_only_what_has_left_a_daemon_starts_again(simclock, vm_kernel, kind):
    scripts = ["echo first; setsid -f sleep 99", "sleep 0.2; echo set-up; setsid -f sleep 0.1"]
    guests = {"db": {"kind": kind, "run": [["sh", "-c", script] for script in scripts]}}
    events = [{"at": "1s", "every": "2s", "count": 2, "crash": "db", "for": "1s"}]
    run = simclock.run({"duration": "5s", "end_early": False, "guests": guests, "events": events})
    assert run.stdout("db").split() == ["first", "set-up", "first", "first"]


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_the_daemon_of_an_exec_does_not_repeat_the_set_up(simclock, vm_kernel, kind):
    events = [{"at": "500ms", "exec": "db", "command": DAEMON}, {"at": "1s", "crash": "db", "for": "1s"}]
    scenario = {"duration": "4s", "end_early": False, "guests": {"db": shell("echo set-up", kind=kind)}}
    assert simclock.run(scenario | {"events": events}).stdout("db").split() == ["set-up", "up"]

"""A `crash` with a `for` takes the whole guest down, and brings all of it back."""

import pytest

from support.open_bugs import open_bug
from support.printing import shell

DAEMON = ["sh", "-c", "(echo up; sleep 99) &"]
UNKNOWN = open_bug("nothing says which of a guest's ended processes has left a daemon")


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize("others", [[], pytest.param([{"command": "sleep 99", "expect": "running"}], marks=UNKNOWN)])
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

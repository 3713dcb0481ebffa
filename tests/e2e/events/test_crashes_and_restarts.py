"""`crash`, `restart` and `exec`, and which ends a `signal` excuses."""

import pytest
from pytest import approx

from support.eventful import KINDS, SECOND, happened, printed_at, python, shell

pytestmark = pytest.mark.parametrize("kind", KINDS)


def seconds(run, guest, text):
    return [at / SECOND for at in printed_at(run, guest, text)]


def test_a_crash_kills_every_process_and_keeps_the_cache_and_the_kernel(simclock, kind):
    server = """
        print("begins with", os.path.exists("unsynced") and open("unsynced").read())
        open("unsynced", "w").write("data")
        listener = socket.create_server(("", 7))
        if os.fork() == 0:
            os.setsid()
            peer = listener.accept()
        time.sleep(99)
    """
    client = """
        until(0.5)
        print("closed", socket.create_connection(("db", 7)).recv(1))
        print("refused", socket.socket().connect_ex(("db", 7)) == errno.ECONNREFUSED)
    """
    guests = {"db": python(server, kind, expect="running"), "client": python(client)}
    events = [{"at": "1s", "crash": "db", "for": "1s"}, {"at": "1.5s", "crash": "db", "for": "1s"}]
    events += [{"at": "4s", "crash": "db"}, {"at": "5s", "start": "db"}]
    run = simclock.run({"duration": "6s", "end_early": False, "guests": guests, "events": events})
    assert run.stdout("db") == "begins with False\n" + "begins with data\n" * 2
    assert run.stdout("client") == "closed b''\nrefused True\n"
    assert seconds(run, "client", "closed") == [approx(1, abs=0.01)]
    assert happened(run, "start") == [(2.5, "db"), (5, "db")]
    assert run.warnings == ["the `crash` event at 1.5 s missed: db had no process for it, and was only held"]


def test_a_crash_in_a_pause_shows_at_its_end(simclock, kind):
    events = [{"at": "1s", "pause": "db", "for": "2s"}, {"at": "1.5s", "crash": "db", "for": "500ms"}]
    guests = {"db": shell("echo begins; sleep 99", kind, expect="running")}
    run = simclock.run({"duration": "5s", "guests": guests, "events": events})
    assert seconds(run, "db", "begins") == approx([0, 3], abs=0.02)


def test_a_crash_keeps_programs_down_through_kills_and_starts_that_fall_in_it(simclock, kind):
    db = shell("echo begins; sleep 99", kind, expect="running")
    guests = {name: db for name in ("killed", "off", "started")}
    guests |= {"late": db | {"start": "2s"}, "waiting": db | {"after": "setup"}, "setup": shell("sleep 2")}
    events = [
        {"at": "500ms", "kill": "off", "for": "1s"},
        {"at": "1s", "crash": [name for name in guests if name != "setup"], "for": "2s"},
        {"at": "1500ms", "kill": ["killed", "started"], "for": "400ms"},
        {"at": "1700ms", "start": "started"},
    ]
    run = simclock.run({"duration": "4s", "end_early": False, "guests": guests, "events": events})
    for name, starts in {"killed": [0, 3], "off": [0, 3], "started": [0, 1.7], "late": [3], "waiting": [3]}.items():
        assert seconds(run, name, "begins") == approx(starts, abs=0.03), name
    assert (1.7, "started") in happened(run, "start")


def test_restarts_back_off_as_dockers_do(simclock, kind):
    script = "echo begins; echo >> runs; test $(wc -l < runs) = 5 && sleep 10; exit 0"
    run = simclock.run({"duration": "12.5s", "guests": {"db": shell(script, kind, restart="always")}})
    starts = seconds(run, "db", "begins")
    waits = [later - earlier for earlier, later in zip(starts, starts[1:])]
    assert waits == approx([0.1, 0.2, 0.4, 0.8, 10.1, 0.2, 0.4], abs=0.02)
    assert [at for at, _ in happened(run, "restart")] == approx(starts[1:], abs=0.01) and not run.warnings


def test_on_failure_ends_with_a_success_or_its_tries(simclock, kind):
    third_time = "echo >> runs; test $(wc -l < runs) = 3"
    run = simclock.run({"duration": "9s", "guests": {"a": shell(third_time, kind, restart="on-failure:2")}})
    assert run.warnings == ["a: `restart` has hidden 2 failures of sh, which last exited with status 1"]
    assert run.summary["virtual_seconds"] < 0.5
    failed = simclock.run({"duration": "9s", "guests": {"a": shell(third_time, kind, restart="on-failure:1")}}, 1)
    assert "sh exited with status 1, but" in failed.summary["reason"]


def test_restart_follows_a_crash_unless_that_has_a_for_and_never_follows_a_stop(simclock, kind):
    guests = {"db": shell("echo begins; exec sleep 99", kind, restart="on-failure", stop="5s")}
    events = [{"at": "1s", "crash": "db"}, {"at": "2s", "crash": "db", "for": "1s"}]
    scenario = {"duration": "9s", "guests": guests, "events": events}
    run = simclock.run(scenario)
    assert seconds(run, "db", "begins") == approx([0, 1.1, 3], abs=0.02)
    assert run.summary["virtual_seconds"] == approx(5.1, abs=0.01) and not run.warnings
    assert simclock.check_crash_changes_nothing(scenario, run, after=1).summary["events"] == run.summary["events"]


def test_a_restart_finds_nothing_of_the_run_before(simclock, kind):
    script = "flock -n lock echo free; setsid flock lock sleep 99 & sleep 1; exit 1"
    run = simclock.run({"duration": "3s", "guests": {"db": shell(script, kind, restart="always")}})
    assert run.stdout("db") == "free\n" * 3


def test_exec_runs_beside_the_guests_processes_and_is_judged(simclock, kind):
    guests = {"db": shell("echo kept > file; sleep 99", kind, count=2, env={"A": "b"}, expect="running")}
    command = ["sh", "-c", "echo {{name}} $A $(cat file); sleep 1; exit 3"]
    events = [
        {"at": "1s", "exec": "db", "command": command, "expect": 3},
        {"at": "1.5s", "signal": "db0", "with": "KILL"},
    ]
    scenario = {"duration": "9s", "guests": guests | {"load": shell("true")}, "events": events}
    run = simclock.run(scenario)
    assert [run.stdout(name) for name in ("db0", "db1")] == ["db0 b kept\n", "db1 b kept\n"]
    assert run.summary["virtual_seconds"] == approx(2.1, abs=0.02)
    del events[0]["expect"]
    assert "sh exited with status 3, but" in simclock.run(scenario, status=1).summary["reason"]


@pytest.mark.parametrize("name", ["SIGABRT", "SIGUSR1"])
def test_a_signal_that_was_survived_excuses_no_later_death(simclock, kind, name):
    def dying(handler):
        script = f"""
            import signal
            def die(*_):
                signal.signal(signal.{name}, signal.SIG_DFL)
                os.kill(os.getpid(), signal.{name})
            signal.signal(signal.{name}, {handler})
            until(3)
            die()
        """
        return python(script, kind, expect="running")

    def scenario(handler, *more):
        events = [*more, {"at": "1s", "signal": "a", "with": name}]
        return {"duration": "5s", "guests": {"a": dying(handler)}, "events": events}

    assert f"was killed by {name}" in simclock.run(scenario("lambda *_: None"), status=1).summary["reason"]
    simclock.run(scenario("die", {"at": "500ms", "pause": "a", "for": "2s"}))

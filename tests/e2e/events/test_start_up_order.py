"""`ready` and `after`."""

import pytest
from pytest import approx

from support.eventful import KINDS, SECOND, happened, instants, printed_at, python, shell

NEWS = SECOND // 10
SERVER = """
    me = int(socket.gethostname()[-1])
    only_for_itself = socket.create_server(("127.0.0.1", 5432))
    until(1 + me)
    only_for_itself.close()
    server = socket.create_server(("", 5432))
    open("up", "w")
    print("ready to accept")
    while True:
        server.accept()[0].close()
"""
CLIENT = "print('begins'); [socket.create_connection((name, 5432)) for name in ('db0', 'db1')]"


def servers_and_client(ready, kind="process", **client):
    db = python(SERVER, kind, count=2, ready=ready, expect="running")
    return {"duration": "1h", "guests": {"load": python(CLIENT, kind, after=["db"], **client), "db": db}}


@pytest.mark.parametrize("kind", KINDS)
def test_a_guest_starts_100_ms_after_the_last_has_printed(simclock, kind):
    scenario = servers_and_client({"prints": "ready to acc"}, kind, delay="1s")
    run = simclock.run(scenario)
    assert instants(run, "release") == [printed_at(run, "db1", "ready")[0] + NEWS + SECOND]
    assert printed_at(run, "load", "begins")[0] - instants(run, "release")[0] == approx(0.05 * SECOND, rel=1)
    assert run.summary["virtual_seconds"] < 3.5 and not run.warnings
    assert simclock.run(scenario, hosts=3).digest == run.digest
    run.verify()


@pytest.mark.parametrize("kind", KINDS)
def test_only_a_port_that_others_can_reach_makes_a_guest_ready(simclock, kind):
    run = simclock.run(servers_and_client({"listens": 5432}, kind))
    assert happened(run, "release") == [(approx(2.1, abs=0.001 if kind == "process" else 0.025), "load")]


@pytest.mark.parametrize("kind", KINDS)
def test_a_check_runs_until_it_passes_and_its_output_is_not_the_guests(simclock, kind):
    check = "echo noise; echo noise >&2 || exit 1; echo $WHO >> checks; test -e up"
    scenario = servers_and_client({"command": ["sh", "-c", check], "every": "700ms"}, kind)
    scenario["guests"]["db"]["env"] = {"WHO": "{{name}}"}
    run = simclock.run(scenario | {"end_early": False, "duration": "5s"})
    assert happened(run, "release") == [(approx(3 * 0.7 + 0.1, abs=0.02), "load")]
    assert [(run.files(name) / "checks").read_text() for name in ("db0", "db1")] == ["db0\n" * 2, "db1\n" * 3]
    assert (run.stdout("db0"), run.stderr("db0")) == ("ready to accept\n", "")


@pytest.mark.parametrize("kind", KINDS)
def test_checks_have_dockers_periods_and_limits(simclock, kind):
    check = ["sh", "-c", "cut -d' ' -f1 /proc/uptime >> checks; sleep 9"]
    periods = {"every": "2s", "timeout": "500ms", "start_period": "1500ms", "start_interval": "250ms"}
    db = shell("sleep 99", kind, ready={"command": check, "retries": 2, **periods}, expect="running")
    run = simclock.run({"duration": "1min", "guests": {"db": db, "load": shell("true", after="db")}}, status=1)
    checks = [float(line) - 100 for line in (run.files("db") / "checks").read_text().split()]
    assert checks == approx([0.25, 1, 3.5, 6], abs=0.03)
    assert "not ready after 2 checks in a row; in the last, sh took longer than its `timeout`" in run.summary["reason"]
    unneeded = simclock.run({"duration": "12s", "guests": {"db": db}})
    assert unneeded.warnings == ["db: it never got ready; in its last check, sh was killed by SIGKILL"]


@pytest.mark.parametrize("kind", KINDS)
def test_each_condition_waits_for_its_own_moment(simclock, kind):
    first = shell("sleep 1; echo up; sleep 1", kind, start="1s", ready={"prints": "up"}, expect="any")
    guests = {name: shell("true", after={"first": name}) for name in ("started", "ready", "completed")}
    guests |= {"first": first, "last": shell("echo begins", after=["completed"], start="9s")}
    run = simclock.run({"duration": "1min", "guests": guests})
    expected = [(1.1, "started"), (2.1, "ready"), (3.1, "completed"), (3.2, "last")]
    assert happened(run, "release") == [(approx(at, abs=0.02), name) for at, name in expected]
    assert printed_at(run, "last", "begins") == [approx(9 * SECOND, rel=0.001)]


def test_a_run_that_ends_with_a_guest_waiting_says_for_what(simclock):
    db = shell("test {{index}} = 1 || echo up; sleep 99", count=3, ready={"prints": "up"}, expect="running")
    guests = {"db": db, "setup": shell("exit 3", expect="any"), "load": shell("true", after=["db", "setup"])}
    failed = simclock.run({"duration": "2s", "guests": guests}, status=1)
    what = "db to be ready, and for setup to exit with 0"
    assert f"load: sh was still waiting at the end for {what}" in failed.summary["reason"]
    guests["load"]["expect"] = "running"
    completed = simclock.run({"duration": "2s", "guests": guests})
    assert completed.warnings == [f"load never started: still waiting for {what} (db1, setup had not)"]


def test_a_guest_that_is_off_when_its_wait_ends_starts_with_its_power(simclock):
    guests = {"setup": shell("sleep 2"), "load": shell("echo begins", after="setup", count=2)}
    events = [{"at": "1s", "kill": "load0", "for": "500ms"}, {"at": "1s", "kill": "load1", "for": "3s"}]
    run = simclock.run({"duration": "1min", "guests": guests, "events": events})
    starts = [printed_at(run, name, "begins") for name in ("load0", "load1")]
    assert starts == [[approx(2.1 * SECOND, rel=0.01)], [approx(4 * SECOND, rel=0.01)]]


@pytest.mark.parametrize("window", ["0", "20ms"])
def test_a_chain_across_idle_hours_is_the_same_on_any_hosts(simclock, window):
    members = {"link0": {"after": []}}
    link = shell("sleep {{600 + index}}; date +%s.%N", count=12, after=["link{{(index - 1) % count}}"], members=members)
    scenario = {"duration": "3h", "window": window, "guests": {"link": link}}
    plain = simclock.run(scenario, cores=1)
    assert plain.summary["virtual_seconds"] == approx(sum(range(600, 612)) + 12 * 0.1, abs=0.1)
    link["host"] = "{{index % 3}}"
    assert simclock.run(scenario, hosts=3, cores=1).digest == plain.digest
    link["host"] = "{{index % 6}}"
    assert simclock.run(scenario, hosts=6, cores=1).digest == plain.digest
